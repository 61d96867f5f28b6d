package standby

import "larchway.example/larchway/internal/join"

// An exit can die between its Welcome and the epoch's first copy. The client has sent requests by then, and
// no exit has a record of them. So the Welcome already makes a pledge, and names the run of the exit that will
// be the first standby. If that run is still going and has no ledger, it has acknowledged nothing, and so no
// stream has started. It tells the client that, and takes no record of the epoch afterwards.

// FirstStandby returns the standby that a Welcome to h should name, or the zero value if there is none.
// An exit that the client is leaving is not named, since it may be dead.
func (l *Ledger) FirstStandby(self Self, peers []Peer, h *join.Hello) join.Run {
	if best := l.best(self, peers); best.Link != 0 && (h.Intent == join.Start || best.ID != h.Primary) {
		return join.Run{Exit: best.ID, Boot: best.Boot}
	}
	return join.Run{}
}

// openingPledge returns the pledge under which an accepted Hello opens its epoch.
func openingPledge(h *join.Hello) pledge {
	if h.FirstStandby.Boot == 0 {
		return pledge{}
	}
	return pledge{Pledge: join.Pledge{Serial: 1, Made: true, From: h.FirstStream}, binding: true, first: h.FirstStandby}
}

// keepsOpeningPledge reports whether the generation that is about to begin is the one that the Welcome named.
func (l *Ledger) keepsOpeningPledge(standby Peer) bool {
	return l.generation == 0 && standby.Link != 0 && l.feed.pledge.first == join.Run{Exit: standby.ID, Boot: standby.Boot}
}

// OnOpeningPledge reports whether the Welcome's pledge still stands, and the client has yet to hear of the copy.
func (l *Ledger) OnOpeningPledge() bool { return l.Pledged().Made && l.feed.echoed == 0 }

// Uncopied reports whether this run was to be the first standby of the epoch that h asks about, and has taken no record of it.
func (l *Ledger) Uncopied(self Self, h *join.Hello) bool {
	if h.FirstStandby != (join.Run{Exit: self.ID, Boot: self.Boot}) || h.Intent != join.Ask && h.Intent != join.Takeover {
		return false
	}
	return l.epoch < h.Epoch || l.epoch == h.Epoch && l.role == Tombstone && l.cause == Closed && l.generation == 0
}

// Annul must precede the word to a client that its epoch is Uncopied, and makes that final.
func (l *Ledger) Annul(now Time, account uint64, h *join.Hello) {
	*l = Ledger{session: l.session, account: account, epoch: h.Epoch}
	l.bury(now, Closed)
}
