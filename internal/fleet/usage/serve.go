package usage

import (
	"encoding/binary"
	"runtime"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// A Request is all that one exit has to say to another about use. Any part may be empty.
type Request struct {
	Epoch uint64 `json:"epoch"`
	// Bundle is sheets to hold. Those of one shard and one origin come together.
	Bundle
	// Check asks what has become of other sheets, as shard (2) and id (8) each.
	Check []byte `json:"check,omitempty"`
	// Ask asks for accounts' bytes in the present period.
	Ask []fleet.AccountID `json:"ask,omitempty"`
	// Seats are the caller's own, of those accounts.
	Seats Seats `json:"seats,omitempty"`
	// Fetch asks for the caller's own sheets in one shard.
	Fetch *Fetch `json:"fetch,omitempty"`
}

const checkSize = 2 + 8

// A Fetch gets one sheet whole, if ID is set. Otherwise it gets them all, but of the large ones only the heads.
type Fetch struct {
	Shard sheet.Shard `json:"shard"`
	ID    sheet.ID    `json:"id,omitempty"`
}

// A Reply answers a Request.
type Reply struct {
	Epoch uint64 `json:"epoch"`
	Clock int64  `json:"clock"` // the system's, in Unix seconds
	// Fates has one for each sheet that was sent, and then one for each that was checked.
	Fates []Fate `json:"fates,omitempty"`
	// Clutter says in which of those shards the caller should fold its sheets, and how urgently.
	Clutter map[sheet.Shard]int `json:"clutter,omitempty"`
	// Used answers Ask, for the period that begins at Period, and with the counts of so many Seized exits left out.
	Used   []uint64   `json:"used,omitempty"`
	Period sheet.Hour `json:"period"`
	Seized int        `json:"seized,omitempty"`
	// Totals is as Used, for all time.
	Totals []uint64 `json:"totals,omitempty"`
	// Since is for those of the accounts that have used anything since a reset.
	Since map[fleet.AccountID]sheet.Since `json:"since,omitempty"`
	// Seats has all that are known of the accounts in the request's. They may be too few unless the keeper is Informed.
	Seats    Seats `json:"seats,omitempty"`
	Informed bool  `json:"informed,omitempty"`
	// Bundle answers Fetch.
	Bundle
}

// A Fate is what has become of a sheet at an exit.
type Fate byte

const (
	unknown  Fate = iota
	lacking       // it should be sent
	refused       // there is no room for it now
	received      // it counts there, but is not on the disk yet
	guest         // it is on the disk of an exit that does not keep its shard
	kept          // it is on a keeper's disk
	covered       // others that cover it are, or it is void
)

// inlineSheet is the largest sheet that a Fetch gets whole without asking for it.
const inlineSheet = 4 << 10

// Serve answers another exit, which must be in service.
func (k *Keeper) Serve(caller fleet.NodeID, r *Request) (*Reply, error) {
	v, period := k.view.Load(), k.today.Load().period
	reply := &Reply{Epoch: v.epoch, Clock: k.config.Now().Unix(), Period: period.From, Seized: len(v.seized), Seats: Seats{}, Informed: k.informed(v)}
	if p := v.peers[caller]; p != nil {
		p.heardFrom(r.Epoch)
	}
	backlog, _ := k.store.status()
	groups, err := k.unpack(r.Bundle)
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		h := &k.holdings[group[0].Shard]
		taken := backlog < maxBacklog && k.hold(false, group...) == nil
		h.mu.Lock()
		for _, whole := range group {
			fate := k.fateLocked(v, whole.Shard, whole.ID)
			if fate == lacking && !taken {
				fate = refused
			} else if fate == lacking {
				fate = k.coveredLocked(v, &whole.Head)
			}
			reply.Fates = append(reply.Fates, fate)
		}
		if n := clutter(h.sets[source{origin: caller}]); n > 0 {
			put(&reply.Clutter, group[0].Shard, n)
		}
		h.mu.Unlock()
	}
	for check := range slices.Chunk(r.Check, checkSize) {
		if len(check) < checkSize || binary.BigEndian.Uint16(check) >= sheet.Shards {
			return nil, sheet.ErrMalformed
		}
		s := sheet.Shard(binary.BigEndian.Uint16(check))
		k.holdings[s].mu.Lock()
		reply.Fates = append(reply.Fates, k.fateLocked(v, s, sheet.ID(binary.BigEndian.Uint64(check[2:]))))
		k.holdings[s].mu.Unlock()
	}
	for _, id := range r.Ask {
		sum, _ := k.holdings[sheet.ShardOf(id)].sums.get(id, k.fleet.ResetOf(id), period)
		reply.Used, reply.Totals = append(reply.Used, sum.Period), append(reply.Totals, sum.Total)
		if sum.Since.Bytes > 0 {
			put(&reply.Since, id, sum.Since)
		}
	}
	k.hearSeats(r.Seats, fromItsExit)
	for id := range r.Seats {
		k.addSeats(reply.Seats, id, fromItsExit)
	}
	if r.Fetch != nil {
		err = k.serveFetch(caller, r.Fetch, &reply.Bundle)
	}
	return reply, err
}

// unpack checks a bundle of whole sheets, and cuts it wherever the shard or the source changes.
func (k *Keeper) unpack(b Bundle) (groups [][]*sheet.Sheet, err error) {
	k.keys.add(b.Leaves...)
	for _, data := range b.Sheets {
		runtime.Gosched() // a bundle may take a tenth of a second
		whole, err := sheet.Parse(data)
		if err != nil || !whole.Whole() {
			return nil, sheet.ErrMalformed
		}
		if err := k.keys.verify(whole); err != nil {
			return nil, err
		}
		if n := len(groups); n == 0 || groups[n-1][0].Shard != whole.Shard || sourceOf(&groups[n-1][0].Head) != sourceOf(&whole.Head) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], whole)
	}
	return groups, nil
}

func (k *Keeper) fateLocked(v *view, s sheet.Shard, id sheet.ID) Fate {
	switch one := k.holdings[s].sheets[id]; {
	case one == nil:
		return lacking
	case !k.store.saved(&one.slot):
		return received
	case !v.keeps(k.self, s):
		return guest
	}
	return kept
}

// coveredLocked returns the fate of a sheet that was not needed, which is the worst of those that cover it.
func (k *Keeper) coveredLocked(v *view, head *sheet.Head) Fate {
	for _, other := range k.holdings[head.Shard].sets[sourceOf(head)].All() {
		if fate := k.fateLocked(v, head.Shard, other.ID); fate != kept && other.Cover.Overlaps(head.Cover) {
			return fate
		}
	}
	return covered
}

func (k *Keeper) serveFetch(caller fleet.NodeID, f *Fetch, into *Bundle) error {
	if f.Shard >= sheet.Shards {
		return sheet.ErrMalformed
	}
	h := &k.holdings[f.Shard]
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, head := range h.sets[source{origin: caller}].All() {
		if f.ID != 0 && f.ID != head.ID {
			continue
		}
		whole, err := k.reader(h, nil)(head)
		if err != nil {
			return err
		}
		if f.ID == 0 && head.Size > inlineSheet {
			k.keys.pack(into, head.Key, whole.Signed)
		} else {
			k.keys.pack(into, head.Key, whole.Bytes())
		}
	}
	return nil
}
