//go:build !unix

package exit

// descriptorLimit returns a bound that the memory budget always reaches first.
func descriptorLimit() int64 { return 1 << 24 }

func growDescriptors(int64) {}
