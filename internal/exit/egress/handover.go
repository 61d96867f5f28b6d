package egress

// An older process keeps the ports that it has reserved, and reserves no more. It
// goes on telling the head which those are, so that the head never hands one out.

// Yield leaves the record of ports to a successor.
func (e *Egress) Yield() {
	ps := e.ports
	ps.writing.Lock()
	defer ps.writing.Unlock()
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.yielded = true
}

// Unsettled returns the ports that are reserved, in use or watched.
func (e *Egress) Unsettled() []byte {
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	return new(e.ports.queue.taken())[:]
}

// Inherit treats an older process's Unsettled ports as those of an earlier run.
// An earlier release sends two such sets, one for each IP version.
func (e *Egress) Inherit(unsettled []byte) {
	var theirs portSet
	for i, b := range unsettled {
		theirs[i%len(theirs)] |= b
	}
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	e.ports.queue.doubt(theirs.has)
}
