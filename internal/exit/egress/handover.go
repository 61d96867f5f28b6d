package egress

// Two processes of one exit cannot bind the same port at once. What remains is
// that the newer must know of ports that the older leaves unsettled.

// Yield leaves the file of ports to a successor.
func (e *Egress) Yield() { e.ports.file.yielded.Store(true) }

// Unsettled returns the ports that are in use or watched, in the file's form.
func (e *Egress) Unsettled() []byte {
	f := e.ports.file
	f.mu.Lock()
	defer f.mu.Unlock()
	return append([]byte(nil), f.bits[:]...)
}

// Inherit treats an older process's Unsettled ports as those of an earlier run.
func (e *Egress) Inherit(unsettled []byte) {
	var theirs portFile
	copy(theirs.bits[:], unsettled)
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for id := range theirs.marked() {
		ps.histories[id] = history{former: everyPeer(), unsettled: true}
		ps.file.mark(id, true)
	}
}
