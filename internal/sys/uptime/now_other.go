//go:build !linux && !darwin && !windows

package uptime

import "time"

// Now returns 0, since this system's uptime is not known. Since then finds that
// no time has passed, and a Clock does not notice sleep.
func Now() time.Duration { return 0 }
