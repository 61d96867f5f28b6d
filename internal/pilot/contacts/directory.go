// Package contacts holds what a client knows of the fleet: its relays, the
// exits, and the fleet's advice. It checks every signed thing that it is given,
// does no I/O and reads no clock.
package contacts

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/ways"
)

// maxExits bounds the cards kept. The longest known make way, except the invite's.
const maxExits = 256

// maxFormer bounds the earlier invites for which what was learned is kept.
const maxFormer = 3

// jurorPull is a weight that outdraws all the others of a list.
const jurorPull = 1000

// Saved is the part of a Directory that is worth keeping between runs.
type Saved struct {
	// Invite is a hash of the invite from which the rest was learned. With any
	// other, all that counts is which nodes are retired, if it is to the same Network.
	Invite        string              `json:"invite"`
	Relays        []fleet.Relay       `json:"relays"`
	Exits         []fleet.Certificate `json:"exits"`
	Retired       []fleet.NodeID      `json:"retired_exits,omitempty"`
	Network       []byte              `json:"network,omitempty"`
	RetiredRelays []fleet.NodeID      `json:"retired_relays,omitempty"`
	// Newest is the highest revision seen. No older list is taken from a mirror.
	Newest uint64 `json:"newest,omitempty"`
	// Advice guides the first dial of the next run, whose Welcome replaces it.
	Advice []byte `json:"advice,omitempty"`
	Names  Names  `json:"names,omitzero"`
	// Pass is for asking for advice by DNS.
	Pass []byte `json:"dns_pass,omitempty"`
	// Cells are the further addresses of an Account.
	Account fleet.AccountID `json:"account,omitempty"`
	Cells   fleet.CellList  `json:"cells,omitzero"`
	// Former is what was learned from other invites, the latest first. By the time that
	// one is used again, the relays that it names itself may all be gone.
	Former []Saved `json:"former,omitempty"`
}

// A Directory is not safe for concurrent use.
type Directory struct {
	authority fleet.PublicKey
	token     []byte
	key       *fleet.AccountKey
	invite    string // its hash
	account   fleet.AccountID

	mirrors   []fleet.Mirror
	mirrorKey fleet.MirrorKey
	fetches   int    // from mirrors, which take turns
	newest    uint64 // as in Saved

	relays  []fleet.Relay       // empty only if the invite has cells; replaced whole, never changed
	exits   []fleet.Certificate // the invite's come first
	invited int
	retired []fleet.NodeID // exits never to be asked, in rising order; replaced whole
	advice  advice.Advice
	ratings map[netip.AddrPort]advice.Rating // from advice
	names   Names
	leads   []advice.Lead
	pass    dnsadvice.Pass
	rawPass []byte // replaced whole
	// retiredRelays may have been seized, so no link or list brings one back. It only grows.
	retiredRelays []fleet.NodeID
	// others are those of relays that the last list left out.
	others []fleet.Relay
	former []Saved // as in Saved; replaced whole

	cells fleet.CellList
	// lastCells are the addresses of the latest list that had any.
	lastCells []fleet.Relay
	shuns     bool
	// all is what Relays returns, as of when relays began at allFrom.
	all     []fleet.Relay
	allFrom *fleet.Relay

	pages join.RelayAssembler
	query exitsQuery
}

// New returns what an invite says, brought up to date by an earlier run.
func New(invite *fleet.Invite, saved Saved) *Directory {
	d := &Directory{relays: invite.Relays}
	d.adopt(invite)
	runs := saved.latestFirst()
	d.keepFormer(runs)
	d.recallCells(invite, runs)
	var standIns []fleet.Relay // for the invite's, if those are all retired
	if i := slices.IndexFunc(runs, func(s Saved) bool { return bytes.Equal(s.Network, d.authority[:]) }); i >= 0 {
		d.retired, d.retiredRelays = runs[i].Retired, runs[i].RetiredRelays
		if relays := d.unretired(invite.Relays); len(relays) > 0 {
			d.relays = relays
		} else if len(runs[i].Relays) > 0 && len(invite.Relays) > 0 {
			d.relays, standIns = runs[i].Relays, runs[i].Relays
		}
	}
	if i := slices.IndexFunc(runs, func(s Saved) bool { return s.Invite == d.invite && (len(s.Relays) > 0 || len(invite.Relays) == 0) }); i >= 0 {
		d.recall(runs[i], standIns)
		d.forgetOldPass(runs)
	}
	return d
}

// recall takes what was learned from this invite, but no node that has been retired since.
func (d *Directory) recall(saved Saved, standIns []fleet.Relay) {
	relays := d.unretired(standIns)
	for _, r := range d.unretired(saved.Relays) {
		if len(relays) < fleet.MaxRelays && !slices.ContainsFunc(relays, func(o fleet.Relay) bool { return o.ID == r.ID }) {
			relays = append(relays, r)
		}
	}
	if len(relays) > 0 {
		d.relays = relays
	}
	if len(saved.Retired) > len(d.retired) { // the first release saved no Network
		d.retired = saved.Retired
	}
	d.newest = max(d.newest, saved.Newest)
	for _, card := range saved.Exits {
		d.add(card)
	}
	d.LearnAdvice(saved.Advice)
	d.LearnPass(saved.Pass)
	d.names = saved.Names
}

// latestFirst returns s and its Former, each by itself.
func (s Saved) latestFirst() []Saved {
	former := s.Former
	s.Former = nil
	return append([]Saved{s}, former...)
}

// Only returns what was learned with one account's invites, and whether that is all of s.
func (s Saved) Only(account fleet.AccountID) (own Saved, all bool) {
	runs := slices.DeleteFunc(s.latestFirst(), func(run Saved) bool { return run.Account != account })
	if len(runs) > 0 {
		own = runs[0]
		own.Former = runs[1:]
	}
	return own, len(runs) == 1+len(s.Former)
}

func (d *Directory) keepFormer(runs []Saved) {
	runs = slices.DeleteFunc(slices.Clone(runs), func(s Saved) bool { return s.Invite == d.invite || len(s.Relays) == 0 })
	d.former = runs[:min(len(runs), maxFormer)]
}

// Save returns a snapshot, which shares nothing that the Directory changes.
func (d *Directory) Save() Saved {
	return Saved{
		Network: bytes.Clone(d.authority[:]), RetiredRelays: slices.Clone(d.retiredRelays), Former: d.former, Names: d.names,
		Account: d.account, Cells: d.cells, Pass: d.rawPass,
		Invite: d.invite, Relays: d.relays, Exits: slices.Clone(d.exits), Retired: d.retired, Newest: d.newest, Advice: d.advice.Marshal(),
	}
}

// Token returns the signed account.
func (d *Directory) Token() []byte { return d.token }

// Prove returns the account's signature on a session's id.
func (d *Directory) Prove(id join.SessionID) []byte { return d.key.Prove(id) }

// Listed reports whether one of the account's relays has this address.
func (d *Directory) Listed(addr netip.AddrPort) bool {
	return slices.ContainsFunc(d.Relays(), func(r fleet.Relay) bool { return r.Addr == addr })
}

// LearnRelayPage takes a note that may be a page of a relay list, as LearnRelays does.
// It reports whether that completed a list, and whether the list changed anything.
func (d *Directory) LearnRelayPage(kind int, body []byte, working []fleet.Relay) (complete, changed bool) {
	list := d.pages.Add(kind, body)
	if list == nil {
		return false, false
	}
	d.pages = join.RelayAssembler{}
	return true, d.LearnRelays(list, working...)
}

// LearnRelays takes a list of signed records, and reports whether it changed anything.
// The client has a carrier through each of working. Unless the list names one of those,
// it may name none that works, and the relays that it leaves out stay if they can.
func (d *Directory) LearnRelays(list []byte, working ...fleet.Relay) bool {
	named, missing, err := d.authority.CompareRelays(d.relays, list)
	if err != nil {
		return false
	}
	news := d.noteRecords(list)
	works := func(r fleet.Relay) bool {
		return slices.ContainsFunc(working, func(w fleet.Relay) bool { return w.Addr == r.Addr && w.Secret == r.Secret })
	}
	named, missing, room := d.unretired(named), d.bestFirst(d.unretired(missing), works), fleet.RelaysPerAccount
	if !slices.ContainsFunc(named, works) {
		room = fleet.MaxRelays
		if len(missing) > 0 && works(missing[0]) {
			named = named[:min(len(named), room-1)]
		}
	}
	d.others = missing[:min(len(missing), max(room-len(named), 0))]
	relays := append(named, d.others...)
	if len(relays) == 0 || fleet.DigestRelays(relays) == fleet.DigestRelays(d.relays) {
		return news
	}
	d.relays = relays
	return true
}

// Others returns the relays that are kept though the last list left them out. No
// list will say that one is retired, unless the exit is told of them.
func (d *Directory) Others() []fleet.Relay { return d.others }

// bestFirst sorts relays: those that work, those that are said to, and the rest.
func (d *Directory) bestFirst(relays []fleet.Relay, works func(fleet.Relay) bool) []fleet.Relay {
	rank := func(r fleet.Relay) int {
		kinds := d.advice.For(r.Addr).Kinds
		return slices.Index([]bool{works(r), slices.Contains(kinds[:], advice.Works), kinds.Usable(), true}, true)
	}
	slices.SortStableFunc(relays, func(a, b fleet.Relay) int { return cmp.Compare(rank(a), rank(b)) })
	return relays
}

// AddRelays takes a few signed records, and keeps those of relays that it does not
// know until a list says otherwise. It reports whether there were any.
func (d *Directory) AddRelays(records []byte) (added bool) {
	if len(records) == 0 {
		return false
	}
	offered, err := d.authority.UpdateRelays(nil, records)
	if err != nil {
		return false
	}
	for _, r := range d.unretired(offered) {
		if len(d.relays) < fleet.MaxRelays && !slices.ContainsFunc(d.relays, func(o fleet.Relay) bool { return o.ID == r.ID }) {
			d.relays, added = append(slices.Clip(d.relays), r), true
		}
	}
	return added
}

// Advice returns the fleet's word on one kind of carrier to the relay at addr.
func (d *Directory) Advice(addr netip.AddrPort, kind carrier.Kind) ways.Advice {
	if d.isCell(addr) || len(d.relays) == 0 {
		return ways.Advice{Weight: 1, Cell: true}
	}
	r := d.rating(addr)
	if d.shuns && r.Kinds[kind] != advice.Works && !r.Back {
		return ways.Advice{Verdict: advice.Blocked, Weight: 1}
	}
	if len(d.advice) == 0 && addr == d.relays[0].Addr {
		// With nothing to go on, one relay is as good as another. The first is the
		// one of which this account is a juror, so trying it tells the fleet most.
		return ways.Advice{Weight: jurorPull}
	}
	leftOut := slices.ContainsFunc(d.others, func(o fleet.Relay) bool { return o.Addr == addr })
	return ways.Advice{Verdict: r.Kinds[kind], Weight: float64(r.Weight) / advice.EvenWeight, Back: r.Back, LeftOut: leftOut}
}

// rating remembers what it looks up, since every plan asks about every relay.
func (d *Directory) rating(addr netip.AddrPort) advice.Rating {
	r, known := d.ratings[addr]
	if !known {
		if d.ratings == nil {
			d.ratings = map[netip.AddrPort]advice.Rating{}
		}
		r = d.advice.For(addr)
		d.ratings[addr] = r
	}
	return r
}

// LearnAdvice takes an exit's advice in place of any earlier, and reports
// whether a verdict has changed. An exit that says nothing changes nothing.
func (d *Directory) LearnAdvice(p []byte) (changed bool) {
	next, err := advice.Parse(p)
	if err != nil || len(next) == 0 {
		return false
	}
	changed = !next.SameVerdicts(d.advice)
	d.advice, d.ratings = next, nil
	return changed
}

// Key returns an exit's public key.
func (d *Directory) Key(exit fleet.NodeID) ([32]byte, bool) {
	for _, card := range d.exits {
		if card.ID == exit {
			return card.Key, true
		}
	}
	return [32]byte{}, false
}

// LearnCard keeps a signed exit card. It returns that exit, and whether it was unknown.
func (d *Directory) LearnCard(signed []byte) (exit fleet.NodeID, added bool, err error) {
	card, err := d.authority.VerifyCertificate(signed, fleet.RoleExit)
	return card.ID, err == nil && d.add(card), err
}

func (d *Directory) add(card fleet.Certificate) (added bool) {
	if _, known := d.Key(card.ID); known {
		return false
	}
	if len(d.exits) >= d.invited+maxExits {
		d.exits = slices.Delete(d.exits, d.invited, d.invited+1)
	}
	d.exits = append(d.exits, card)
	return true
}

// Retired returns the exits that are never to be asked, in rising order. The
// caller must not change them.
func (d *Directory) Retired() []fleet.NodeID { return d.retired }

// IsRetired reports whether an exit is one of Retired.
func (d *Directory) IsRetired(exit fleet.NodeID) bool {
	_, found := slices.BinarySearch(d.retired, exit)
	return found
}

// LearnRetired takes the signed records of retired exits, and reports whether any was news.
func (d *Directory) LearnRetired(records []byte) bool {
	retired, err := d.authority.UpdateRetired(d.retired, records)
	if err != nil || len(retired) <= len(d.retired) {
		return false
	}
	d.retired = retired
	return true
}

// FirstChoices returns the invite's exits, which spread accounts over the fleet.
func (d *Directory) FirstChoices() []fleet.NodeID { return d.active(d.exits[:d.invited]) }

// Ranked returns every known exit, the session's likeliest standby first.
func (d *Directory) Ranked(id join.SessionID) []fleet.NodeID {
	ids := d.active(d.exits)
	scores := make(map[fleet.NodeID]uint64, len(ids))
	for _, exit := range ids {
		scores[exit] = join.Score(id, exit)
	}
	slices.SortFunc(ids, func(a, b fleet.NodeID) int { return cmp.Compare(scores[b], scores[a]) })
	return ids
}

func (d *Directory) active(cards []fleet.Certificate) []fleet.NodeID {
	ids := make([]fleet.NodeID, len(cards))
	for i := range cards {
		ids[i] = cards[i].ID
	}
	return slices.DeleteFunc(ids, d.IsRetired)
}
