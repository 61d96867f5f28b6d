package relay

import (
	"cmp"
	"context"
	"errors"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/sys/sockerr"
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

// news is what the exits or the state folder have on the relay. Either may be nil.
type news struct{ record, settings *fleet.Record }

// follow serves what is news: the operator's record and settings, or a move that the relay made before it restarted.
// Settings that cannot be served do not hold up a record, since clients already go by that.
func (m *mover) follow(n news) {
	record := n.record
	if record == nil || record.Relay == nil || record.State == fleet.Retired { // a restored folder may have given the id to an exit
		return
	}
	m.followSettings(n)
	if f := m.failed.Load(); !record.Supersedes(m.cfg.Node.Record) || f != nil && !record.Supersedes(f.record) {
		return
	}
	if err := m.try(record, time.Now()); err != nil {
		m.cfg.Log.Warn("clients now expect what this relay cannot serve; it needs that address, or its site's files", "addr", record.Relay.Addr, "error", err)
	}
}

func (m *mover) followSettings(n news) {
	if n.settings == nil || n.settings.Revision <= m.cfg.Node.Revision() {
		return
	}
	last := m.refused.Load()
	again := last != nil && last.record.Revision == n.settings.Revision
	if again && (last.tried.IsZero() || time.Since(last.tried) < retryGap) {
		return
	}
	was, running := m.cfg.Node, m.relay
	err := m.become(n)
	if err == nil {
		m.refused.Store(nil)
		if !n.record.Supersedes(m.cfg.Node.Record) {
			m.failed.Store(nil)
		}
		if keys := m.cfg.Node.Differences(was.Role, was.Settings); len(keys) > 0 {
			m.cfg.Log.Info(`following the settings that "larchway node set" has changed`, "settings", keys)
		}
		return
	}
	f := &failure{record: n.settings, err: err}
	if m.relay == running { // otherwise each try would cost its clients their carriers
		f.tried = time.Now()
	}
	m.refused.Store(f)
	if !again {
		m.cfg.Log.Warn("this relay cannot serve its latest settings, and keeps those that it has", "error", err)
	}
}

func (m *mover) try(record *fleet.Record, since time.Time) error {
	err := m.become(news{record: record})
	if err == nil {
		m.failed.Store(nil)
		m.refused.Store(nil) // its settings may have waited for the same address
	} else {
		m.failed.Store(&failure{record, err, since, time.Now()})
	}
	return err
}

// become makes the relay what the news has it, and restarts it only if it must.
func (m *mover) become(n news) error {
	old := m.cfg.Node
	node, err := old.Updated(n.record, n.settings)
	if err != nil {
		return err
	}
	was, is := *old.Record.Relay, *node.Record.Relay
	was.Revision, was.Fingerprint, was.CDNHost = is.Revision, is.Fingerprint, is.CDNHost // these matter only to clients
	if was != is || len(node.NeedRestart(old.Settings)) > 0 || moves(node) && !moves(old) && node.BindAddr().Addr().IsUnspecified() {
		return m.start(node)
	}
	m.use(node)
	return nil
}

// use notes what the relay now serves.
func (m *mover) use(node *nodefile.Node) {
	limits := newPace(cmp.Or(node.MovesPerDay, nodefile.DefaultMovesPerDay))
	m.cfg.Node, m.pace.gap, m.pace.burst = node, limits.gap, limits.burst
	m.serving.Store(node)
}

// place says where the relay is known to be. A relay that binds its public address is there. One behind
// NAT knows only that it was at the address in its file, and the exits see where it calls from.
func (m *mover) place() directory.Place {
	if m == nil {
		return directory.Place{}
	}
	node := m.serving.Load()
	if m.unsure(node) && node.Record.Moves == 0 {
		return directory.Place{At: m.filed, Machine: node.Machine()}
	}
	return directory.Place{}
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
	if curable && (errors.Is(f.err, sockerr.AddrNotAvailable) || time.Since(f.tried) > retryGap) {
		elsewhere = m.try(f.record, f.since) != nil && elsewhere
	}
	if r := m.relay; r != nil {
		r.withdraw(elsewhere && (len(r.forwarder.open()) == 0 || time.Since(f.since) > m.cfg.Node.DrainTime))
	}
}

// startSomewhere starts the relay. If the address in its file is gone and its disk knows of
// no later one, it asks the exits.
func (m *mover) startSomewhere(ctx context.Context) error {
	err := m.ensureRunning()
	if errors.Is(err, sockerr.AddrNotAvailable) {
		own, settings := directory.OwnRecord(ctx, m.cfg.Node, err)
		m.follow(news{own, settings})
		err = m.ensureRunning()
	}
	return err
}

// awaitExits gives the exits a moment to say that this machine has been replaced, and
// the time to take back any revocations that they have lost.
func (m *mover) awaitExits(ctx context.Context) {
	select {
	case <-m.relay.watcher.Heard():
	case <-time.After(m.recordWait):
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
		r.withdrawn = withdrawn
		if r.dialling {
			r.useExitsLocked()
		}
	}
}
