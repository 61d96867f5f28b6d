package egress

import (
	"slices"
	"time"
)

// An older process keeps the ports that it has reserved, and gets more only from the
// head. It goes on telling the head which those are, so that the head never hands one out, and
// gives back those that have settled. A port's rests go with it both ways.

// maxLoan lasts an older process until it next asks, however busy its users are.
const maxLoan = 512

// loanPatience is how long an older process asks for a loan in vain before it takes the ports for used up.
const loanPatience = 2 * time.Second

// Lend waits for the disk now, so that Yield need not. The file of ports is
// not written again until Reclaim, and meanwhile the keepers alone take new records.
func (e *Egress) Lend() {
	if f := &e.ports.file; !f.lent {
		f.writing.Lock()
		f.lent = true
	}
}

// Reclaim undoes Lend.
func (e *Egress) Reclaim() {
	if f := &e.ports.file; f.lent {
		f.lent = false
		f.writing.Unlock()
	}
}

// Yield leaves the record of ports to a successor.
func (e *Egress) Yield() {
	e.Lend()
	defer e.Reclaim()
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.yielded, ps.file.yielded, ps.lentAt = true, true, ps.now()
}

// Unsettled returns the ports that are reserved, in use or watched.
func (e *Egress) Unsettled() []byte {
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	return new(e.ports.queue.taken())[:]
}

// Inherit treats an older process's Unsettled ports as those of an earlier run.
func (e *Egress) Inherit(unsettled []byte) {
	var theirs portSet
	copy(theirs[:], unsettled)
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for i, b := range theirs {
		ps.claimed[0][i] |= b
	}
	idle := len(ps.queue.idle)
	ps.queue.doubt(theirs.has)
	if len(ps.queue.idle) < idle {
		ps.ask() // the record has them as idle
	}
}

// WantsPorts reports whether an older process should ask for a loan.
func (e *Egress) WantsPorts() bool {
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	q := &e.ports.queue
	if len(q.reserved) > 0 {
		e.ports.lentAt = e.ports.now()
	}
	return len(q.reserved) < min(q.fullBlock()/4, maxLoan)
}

// LendPorts gives up some reserved ports, for an older process to borrow once it has been
// told their rests.
func (e *Egress) LendPorts() (loan []uint16, rests Rests) {
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	defer ps.topUpLocked()
	q, now, rests := &ps.queue, ps.now(), Rests{}
	for _, p := range q.reserved[:min(len(q.reserved)/2, maxLoan)] {
		loan, rests[p] = append(loan, p), ps.past[p].tell(now)
	}
	q.gave(len(loan))
	q.reserved, q.suspect = q.reserved[len(loan):], append(q.suspect, loan...)
	return loan, rests
}

// RestPorts takes the rests of a loan that is to come.
func (e *Egress) RestPorts(rests Rests) {
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	now := ps.now()
	for p, told := range rests {
		ps.past[p], ps.lentAt = toldHistory(now, told), now
	}
}

// ReturnPorts gives up the ports that have settled since it was last called, or since Yield.
func (e *Egress) ReturnPorts() Rests {
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	now, rests := ps.now(), Rests{}
	for _, p := range ps.queue.owed {
		rests[p] = ps.past[p].tell(now)
	}
	ps.queue.suspect, ps.queue.owed = append(ps.queue.suspect, ps.queue.owed...), nil
	return rests
}

// TakeBackPorts takes what an older process has returned, which need then not rest from everybody.
func (e *Egress) TakeBackPorts(rests Rests) {
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	q, now := &ps.queue, ps.now()
	q.suspect = slices.DeleteFunc(q.suspect, func(p uint16) bool {
		told, returned := rests[p]
		if returned {
			q.idle, ps.past[p] = append(q.idle, p), toldHistory(now, told)
		}
		return returned
	})
}

// BorrowPorts takes the head's loan.
func (e *Egress) BorrowPorts(loan []uint16) {
	var lent portSet
	lent.add(loan...)
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	q := &e.ports.queue
	for _, list := range append(q.settled(), &q.suspect, &q.owed) {
		*list = slices.DeleteFunc(*list, lent.has)
	}
	q.reserved = append(q.reserved, loan...)
	e.ports.forgotten.add(loan...)
}
