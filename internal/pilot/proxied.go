package pilot

// HandleProxied says that a proxy ends a carrier's TCP. The session finds that out too, but only after the first dials.
func (p *Pilot) HandleProxied(id CarrierID) {
	if l := p.link(id); l != nil {
		l.BehindProxy, p.dirty = true, true
	}
}
