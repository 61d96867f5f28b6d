//go:build !linux && !darwin && !windows

package tcpsock

func provableBuffer(n int) int { return n }

// glimpseOf sees nothing on this system, so no byte is ever proven to have arrived.
func glimpseOf(uintptr, bool) glimpse { return glimpse{phase: sending} }
