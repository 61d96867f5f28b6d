package api

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"larchway.example/larchway/internal/fleet"
)

// An index has every account's searchable text in memory. Notes are sealed, so no database can look in them,
// and opening millions takes seconds. It is safe for concurrent use. See journal/the-panel.md.
type index struct {
	mu sync.RWMutex
	// Ids are random, so their first bits spread accounts evenly. Each shard is in the order of ids.
	shards [1 << shardBits][]indexed
}

const shardBits = 12

type indexed struct {
	id      fleet.AccountID
	created int64
	text    string
}

// searchable returns the text in which a search is looked for, once that is folded too.
func searchable(name, note string) string { return fold(name + "\n" + note) }

func (x *index) clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	clear(x.shards[:])
}

// set replaces what the index has of an account. An empty text removes it.
func (x *index) set(account indexed) {
	x.mu.Lock()
	defer x.mu.Unlock()
	shard := &x.shards[account.id>>(64-shardBits)]
	i, found := slices.BinarySearchFunc(*shard, account.id, func(a indexed, id fleet.AccountID) int { return cmp.Compare(a.id, id) })
	switch {
	case found && account.text == "":
		*shard = slices.Delete(*shard, i, i+1)
	case found:
		(*shard)[i] = account
	case account.text != "":
		*shard = slices.Insert(*shard, i, account)
	}
}

// newest returns the latest few accounts whose text contains a part, and how many there are in all.
func (x *index) newest(part string, few int) (matches []match, total int) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	newestFirst := func(a, b match) int { return byAge(b, a) }
	for _, shard := range &x.shards {
		for _, account := range shard {
			if !strings.Contains(account.text, part) {
				continue
			}
			total++
			if len(matches) == few && account.created < matches[few-1].created {
				continue
			}
			m := match{id: account.id, created: account.created}
			i, _ := slices.BinarySearchFunc(matches, m, newestFirst)
			matches = slices.Insert(matches, i, m)
			matches = matches[:min(len(matches), few)]
		}
	}
	return matches, total
}
