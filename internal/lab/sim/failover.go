package sim

import "time"

// Crash kills its process, and leaves the machine to say so.
func (e Exit) Crash() { e.x.run.die(false) }

// Pause stops its process for d.
func (e Exit) Pause(d time.Duration) { e.x.pause(d) }

// Connections counts its open connections to destinations.
func (e Exit) Connections() int { return len(e.x.run.connections) }
