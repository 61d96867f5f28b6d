package relay

import (
	"context"
	"errors"
	"syscall"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/nodefile"
)

const (
	// retryGap is the time between two tries at an address that the machine has, since one may restart the relay.
	retryGap = 10 * time.Second
	// recordWait is how long a relay that starts waits for word of a later record before it dials the exits.
	recordWait = time.Second
)

// A failure is a record that could not be served. If that has another address, either
// this machine has yet to get it, or another machine has taken the relay's place.
type failure struct {
	record       *fleet.Record
	err          error
	since, tried time.Time
}

// follow serves a record that is news: the operator's, or a move that the relay made before it restarted.
func (m *mover) follow(record *fleet.Record) {
	if record == nil || record.Relay == nil { // a restored folder may have given the id to an exit
		return
	}
	if f := m.failed.Load(); !record.Supersedes(m.cfg.Node.Record) || f != nil && !record.Supersedes(f.record) {
		return
	}
	if err := m.try(record, time.Now()); err != nil {
		m.cfg.Log.Warn("clients now expect what this relay cannot serve; it needs that address, or its new file", "addr", record.Relay.Addr, "error", err)
	}
}

func (m *mover) try(record *fleet.Record, since time.Time) error {
	was := *m.cfg.Node.Record.Relay
	was.Revision, was.Fingerprint = record.Revision, record.Relay.Fingerprint // these matter only to clients
	node, err := m.cfg.Node.At(record)
	switch {
	case err != nil:
	case was == *record.Relay:
		m.cfg.Node = node
	default:
		err = m.start(node)
	}
	if err == nil {
		m.failed.Store(nil)
	} else {
		m.failed.Store(&failure{record, err, since, time.Now()})
	}
	return err
}

// unsure reports whether node has another IP address than the relay's file, and did not have to bind
// it. Either this machine's public address has changed, or the relay is now another machine.
func (m *mover) unsure(node *nodefile.Node) bool {
	return m != nil && node.Addr().Addr() != m.filed && node.Addr().Addr() != node.BindAddr().Addr()
}

// retry tries again a record that the relay could not serve. If that has another address, it meanwhile keeps off the
// trunks, which may be another machine's. Its clients first have the drain time to learn where it is.
func (m *mover) retry() {
	f := m.failed.Load()
	elsewhere := f != nil && f.record.Relay.Addr != m.cfg.Node.Addr()
	curable := elsewhere || f != nil && errors.Is(f.err, errSite)
	if curable && (errors.Is(f.err, syscall.EADDRNOTAVAIL) || time.Since(f.tried) > retryGap) {
		elsewhere = m.try(f.record, f.since) != nil && elsewhere
	}
	if r := m.relay; r != nil {
		r.withdraw(elsewhere && (len(r.forwarder.open()) == 0 || time.Since(f.since) > r.node.DrainTime))
	}
}

// startSomewhere starts the relay. If the address in its file is gone and its disk knows of
// no later one, it asks the exits.
func (m *mover) startSomewhere(ctx context.Context) error {
	err := m.ensureRunning()
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		if own := directory.OwnRecord(ctx, m.cfg.Node, err); own != nil && own.State != fleet.Retired {
			m.follow(own)
		}
		err = m.ensureRunning()
	}
	return err
}

// awaitExits gives the exits a moment to say that this machine has been replaced, and
// the time to take back any revocations that they have lost.
func (m *mover) awaitExits(ctx context.Context) {
	select {
	case <-m.relay.watcher.Heard():
	case <-time.After(recordWait):
	case <-ctx.Done():
	}
	select {
	case <-m.relay.watcher.Delivered():
	case <-ctx.Done():
	}
	m.cfg.withdrawn = false
}

// withdraw cuts the relay's trunks, or lets it have them again.
func (r *Relay) withdraw(withdrawn bool) {
	r.exitsMu.Lock()
	defer r.exitsMu.Unlock()
	if r.withdrawn != withdrawn {
		if r.withdrawn = withdrawn; r.dialling {
			r.useExitsLocked()
		}
	}
}
