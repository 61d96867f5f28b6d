package ledger

import "errors"

var errLent = errors.New("the state folder is with the node's next process")

// Lend stops or resumes the use of the disk, so that a successor can open it.
// Records that come meanwhile count as not Saved.
func (l *Ledger) Lend(lent bool) {
	d := l.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lent = lent
	d.flush(l)
}
