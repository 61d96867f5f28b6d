package sim

import (
	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/trunk"
)

// AddWith ignores the care, since these relays leave TCP to their kernels. Package model has one that does not.
func (o outbox) AddWith(_ steer.Care, to trunk.Route, packet []byte) { o.Add(to, packet) }
