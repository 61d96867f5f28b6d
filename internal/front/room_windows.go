package front

import "math"

// descriptorsAbove has no limit to count from on this system.
func descriptorsAbove(uintptr) uint64 { return math.MaxUint64 }
