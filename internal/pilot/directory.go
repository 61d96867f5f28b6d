package pilot

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
)

const (
	// maxExits bounds the cards kept. The longest known make way, except the invite's.
	maxExits = 256
	// An exits query is repeated every queryEvery, at most queryTries times a
	// page, and a new one waits queryRest.
	queryEvery = 200 * time.Millisecond
	queryTries = 12
	queryRest  = 5 * time.Second
)

// Memory is what a Pilot has learned that is worth keeping between runs.
type Memory struct {
	// Invite is a hash of the invite from which the nodes below were learned.
	// They are ignored with any other.
	Invite  string              `json:"invite"`
	Relays  []fleet.Relay       `json:"relays"`
	Exits   []fleet.Certificate `json:"exits"`
	Retired []fleet.NodeID      `json:"retired_exits,omitempty"`
	// Record has its times counted from the moment of the snapshot.
	Record dial.Record `json:"record"`
}

// Memory returns a snapshot, which shares nothing that the Pilot changes.
func (p *Pilot) Memory(now Time) Memory {
	return Memory{Invite: p.dir.invite, Relays: p.dir.relays, Exits: slices.Clone(p.dir.exits), Retired: p.dir.retired, Record: p.record.Shifted(-now)}
}

// A directory holds the relays and exits that the client knows.
type directory struct {
	authority fleet.PublicKey
	token     []byte
	invite    string // its hash

	relays  []fleet.Relay       // never empty; replaced whole, never changed
	exits   []fleet.Certificate // the invite's come first
	invited int
	retired []fleet.NodeID // exits never to be asked, in rising order; replaced whole

	pages      join.RelayAssembler
	query      exitsQuery
	unreported bool // the record has changed since the exit was told of it
	nextReport Time
}

// exitsQuery pages through a relay's exit cards. The client asks only when the
// exits that it knows fail it, so most never do.
type exitsQuery struct {
	active bool
	after  uint16
	tries  int
	next   Time // the next try, or when inactive the earliest new query
}

func newDirectory(invite *fleet.Invite, m Memory) directory {
	hash := sha256.Sum256([]byte(invite.String()))
	d := directory{
		authority: invite.Authority,
		token:     invite.Token,
		invite:    hex.EncodeToString(hash[:16]),
		relays:    invite.Relays,
		exits:     slices.Clone(invite.Exits),
		invited:   len(invite.Exits),
	}
	if m.Invite == d.invite && len(m.Relays) > 0 {
		d.relays, d.retired = m.Relays, m.Retired
		for _, card := range m.Exits {
			d.add(card)
		}
	}
	return d
}

func (d *directory) listed(addr netip.AddrPort) bool {
	return slices.ContainsFunc(d.relays, func(r fleet.Relay) bool { return r.Addr == addr })
}

func (d *directory) key(exit uint16) ([32]byte, bool) {
	for _, card := range d.exits {
		if card.ID == exit {
			return card.Key, true
		}
	}
	return [32]byte{}, false
}

// add reports whether the card was new.
func (d *directory) add(card fleet.Certificate) bool {
	if _, known := d.key(card.ID); known {
		return false
	}
	if len(d.exits) >= d.invited+maxExits {
		d.exits = slices.Delete(d.exits, d.invited, d.invited+1)
	}
	d.exits = append(d.exits, card)
	return true
}

func (d *directory) ids(n int) []uint16 {
	ids := make([]uint16, n)
	for i := range ids {
		ids[i] = d.exits[i].ID
	}
	return slices.DeleteFunc(ids, d.isRetired)
}

func (d *directory) isRetired(exit uint16) bool {
	_, found := slices.BinarySearch(d.retired, exit)
	return found
}

// firstChoices returns the invite's exits, which spread accounts over the fleet.
func (d *directory) firstChoices() []uint16 { return d.ids(d.invited) }

// ranked returns every known exit, the session's likeliest standby first.
func (d *directory) ranked(id join.SessionID) []uint16 {
	ids := d.ids(len(d.exits))
	scores := make(map[uint16]uint64, len(ids))
	for _, exit := range ids {
		scores[exit] = join.Score(id, exit)
	}
	slices.SortFunc(ids, func(a, b uint16) int { return cmp.Compare(scores[b], scores[a]) })
	return ids
}

// learnCard keeps a signed exit card, and returns that exit.
func (p *Pilot) learnCard(signed []byte) (uint16, bool) {
	card, err := p.dir.authority.VerifyCertificate(signed, fleet.RoleExit)
	if err == nil && p.dir.add(card) {
		p.outputs.Push(Output{Kind: SaveMemory})
	}
	return card.ID, err == nil
}

func (p *Pilot) wantExits(now Time) {
	if q := &p.dir.query; !q.active && now >= q.next {
		*q = exitsQuery{active: true}
	}
}

func (p *Pilot) planExitsQuery(now Time) {
	q := &p.dir.query
	if !q.active || !p.due(now, q.next) {
		return
	}
	alive := slices.DeleteFunc(p.openLinks(), func(l *link) bool { return !p.alive(now, l) })
	if len(alive) == 0 || q.tries == queryTries {
		*q, p.dirty = exitsQuery{next: now + queryRest}, true
		return
	}
	p.send(alive[q.tries%len(alive)], carrier.Message{Type: carrier.ExitsQuery, Payload: fleet.ExitsQuery(q.after)})
	q.tries++
	q.next = now + p.repeatAfter(now, queryEvery)
	p.due(now, q.next)
}

func (p *Pilot) handleExits(now Time, payload []byte) {
	q := &p.dir.query
	if !q.active {
		return
	}
	page, err := p.dir.authority.VerifyExitPage(payload)
	if err != nil || page.After != q.after {
		return
	}
	for _, card := range page.Exits {
		if p.dir.add(card) {
			p.outputs.Push(Output{Kind: SaveMemory})
		}
	}
	if n := len(page.Exits); page.More && n > 0 {
		*q = exitsQuery{active: true, after: page.Exits[n-1].ID}
	} else {
		*q = exitsQuery{next: now + queryRest}
	}
}
