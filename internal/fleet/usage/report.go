package usage

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// An operator first has every exit Publish, and then reads each one's Report.
// Every keeper has all of an account's use once it has caught up, so the highest figure holds; see bounds.go.

// publishWait is how long Publish waits for keepers that do not answer.
const publishWait = 2 * time.Second

// A Query names the accounts that an operator asks about, or none for all.
type Query struct {
	Accounts []fleet.AccountID `json:"accounts,omitempty"`
	From     sheet.Shard       `json:"from,omitempty"` // where a Report is to begin
	// Retiring says that some exit is about to go. Publish then finds out which keepers are down, and leaves out the sessions.
	Retiring bool `json:"retiring,omitempty"`
}

func (q *Query) shards() (wanted byShard[bool], shards []sheet.Shard) {
	for _, id := range q.Accounts {
		wanted.set(id, true)
	}
	for s := q.From; s < sheet.Shards; s++ {
		if wanted == nil || wanted[s] != nil {
			shards = append(shards, s)
		}
	}
	return wanted, shards
}

// Published is what an exit has to add to the Reports.
type Published struct {
	Sessions map[fleet.AccountID]int `json:"sessions"`
	// Unfinished says that it is still handing over, as after a change of keepers.
	Unfinished bool `json:"unfinished,omitempty"`
}

// Publish hands the accounts' latest counts to their keepers, with any other sheets that those lack.
func (k *Keeper) Publish(q *Query) Published {
	wanted, shards := q.shards()
	k.advance()
	k.sign(shards)
	ctx, cancel := context.WithTimeout(context.Background(), publishWait)
	defer cancel()
	if q.Retiring {
		return Published{Unfinished: k.handOverAll(ctx)}
	}
	p := Published{Unfinished: k.handOver(ctx), Sessions: k.live()}
	maps.DeleteFunc(p.Sessions, func(id fleet.AccountID, _ int) bool { return wanted != nil && !wanted.get(id) })
	return p
}

// handOverAll is handOver, but calls every peer, since one can die or come back unnoticed.
// That leaves the work unfinished, since the stand-ins then change.
func (k *Keeper) handOverAll(ctx context.Context) (unfinished bool) {
	v := k.view.Load()
	for _, p := range v.peers {
		p.greeted.Store(0)
	}
	unfinished = k.hurryPeers(ctx, true)
	for id, p := range v.peers {
		unfinished = unfinished || (p.greeted.Load() == 0) != slices.Contains(v.down, id)
	}
	return unfinished
}

// A Report is the use in the sheets that one exit holds, in the shards before Next.
type Report struct {
	// Rows has for each account its id (8), and as varints its bytes this month and in all, and the hour of its last use.
	Rows []byte      `json:"rows"`
	Next sheet.Shard `json:"next"`
	// Since is for those of the accounts that have used anything since a reset.
	Since map[fleet.AccountID]sheet.Since `json:"since,omitempty"`
	// Behind has the shards in which the exit is, as in a Holding.
	Behind []sheet.Shard `json:"behind,omitempty"`
}

// Report returns one page of the answer to a query.
func (k *Keeper) Report(q *Query) (*Report, error) {
	wanted, shards := q.shards()
	r, period := &Report{Next: sheet.Shards}, k.today.Load().period
	const sinceBytes = 70 // in JSON, at most
	for _, s := range shards {
		if len(r.Rows)+len(r.Since)*sinceBytes >= pageBytes {
			r.Next = s
			break
		}
		if k.isBehind(s) {
			r.Behind = append(r.Behind, s)
		}
		uses, err := k.uses(s, period, wanted[s])
		if err != nil {
			return nil, err
		}
		for _, id := range slices.Sorted(maps.Keys(uses)) {
			r.Rows = binary.BigEndian.AppendUint64(r.Rows, uint64(id))
			for _, n := range []uint64{uses[id].Period, uses[id].Total, uint64(uses[id].Last)} {
				r.Rows = binary.AppendUvarint(r.Rows, n)
			}
			if uses[id].Since.Bytes > 0 {
				put(&r.Since, id, uses[id].Since)
			}
		}
	}
	return r, nil
}

// uses adds up a shard's sheets, for the wanted accounts or, if that is nil, for all.
func (k *Keeper) uses(s sheet.Shard, period sheet.Period, wanted map[fleet.AccountID]bool) (map[fleet.AccountID]sheet.Use, error) {
	h, uses := &k.holdings[s], map[fleet.AccountID]sheet.Use{}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, set := range h.sets {
		err := set.Sum(k.reader(h, nil), func(e sheet.Entry) {
			if wanted != nil && !wanted[e.Account] {
				return
			}
			if e.Reset != 0 && e.Reset != k.fleet.ResetOf(e.Account) {
				e.Reset = 0
			}
			uses[e.Account] = uses[e.Account].Plus(e.Use(period))
		})
		if err != nil {
			return nil, err
		}
	}
	return uses, nil
}

// All yields the report's whole rows.
func (r *Report) All(yield func(fleet.AccountID, sheet.Use) bool) {
	for rows := r.Rows; len(rows) > 8; {
		id := fleet.AccountID(binary.BigEndian.Uint64(rows))
		rows = rows[8:]
		var fields [3]uint64
		for i := range fields {
			n := 0
			fields[i], n = binary.Uvarint(rows)
			if n <= 0 {
				return
			}
			rows = rows[n:]
		}
		if !yield(id, sheet.Use{Period: fields[0], Total: fields[1], Last: sheet.Hour(fields[2]), Since: r.Since[id]}) {
			return
		}
	}
}
