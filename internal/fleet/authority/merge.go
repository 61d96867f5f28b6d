package authority

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// A change counts if a field differs from the base, and also if the operator gave it
// the value that it had there. So the folder notes which fields each command gave.

// pick returns what one field is after two changes from base. Ours is the later.
func pick[T comparable](given bool, base, ours, theirs T) T {
	if given || ours != base {
		return ours
	}
	return theirs
}

// merge returns an unsigned record with the changes to base that theirs has made, and
// those of n, which is the last of entries.
func (n *Node) merge(base, theirs *fleet.Record, entries []*Node) fleet.Record {
	given := func(flag string) bool {
		return slices.ContainsFunc(entries, func(e *Node) bool { return slices.Contains(e.Given, flag) })
	}
	ours := n.Record
	r := fleet.Record{State: pick(given(givenState), base.State, ours.State, theirs.State), Pool: pick(given("pool"), base.Pool, ours.Pool, theirs.Pool)}
	if b, o, t := base.Exit, ours.Exit, theirs.Exit; o != nil {
		r.Exit = &fleet.Exit{ID: o.ID, Card: o.Card, Addr: pick(given("addr"), b.Addr, o.Addr, t.Addr), Zone: pick(given("zone"), b.Zone, o.Zone, t.Zone)}
		return r
	}
	b, o, t := base.Relay, ours.Relay, theirs.Relay
	r.Relay = &fleet.Relay{
		ID:          o.ID,
		Addr:        pick(given("addr"), b.Addr, o.Addr, t.Addr),
		Secret:      pick(false, b.Secret, o.Secret, t.Secret),
		Pin:         pick(given("pin-cert"), b.Pin, o.Pin, t.Pin),
		ServerName:  pick(given("server-name"), b.ServerName, o.ServerName, t.ServerName),
		Fingerprint: pick(given("fingerprint"), b.Fingerprint, o.Fingerprint, t.Fingerprint),
		Padding:     pick(given("padding"), b.Padding, o.Padding, t.Padding),
		TLSOnly:     pick(given("behind-proxy"), b.TLSOnly, o.TLSOnly, t.TLSOnly),
	}
	// A generated certificate goes with the secret, whichever side changed that.
	if generated := func(e *fleet.Relay) bool { return n.ownPin(e) != e.Pin }; pick(false, generated(b), generated(o), generated(t)) {
		r.Relay.Pin = n.cover(r.Relay).Pin()
	}
	return r
}

// givenTerms says which terms one command gave, in the amendments from First to Last.
type givenTerms struct {
	First, Last                             uint64
	Pool, Expires, Rate, MaxSessions, Quota bool `json:",omitempty"`
}

// termsGivenBy finds the terms that edit sets, which come out the same whatever they were.
func termsGivenBy(edit func(*fleet.Account)) givenTerms {
	x, y := fleet.Account{}, fleet.Account{Pool: "y", Expires: time.Unix(1, 0), RateKbit: 1, MaxSessions: 1, QuotaMB: 1}
	edit(&x)
	edit(&y)
	return givenTerms{
		Pool: x.Pool == y.Pool, Expires: x.Expires.Equal(y.Expires), Rate: x.RateKbit == y.RateKbit,
		MaxSessions: x.MaxSessions == y.MaxSessions, Quota: x.QuotaMB == y.QuotaMB,
	}
}

func (g *givenTerms) add(more givenTerms) {
	g.Pool, g.Expires, g.Rate = g.Pool || more.Pool, g.Expires || more.Expires, g.Rate || more.Rate
	g.MaxSessions, g.Quota = g.MaxSessions || more.MaxSessions, g.Quota || more.Quota
}

// givenSince returns the terms that own amendments gave each account after its amendment in theirs.
func (a *Authority) givenSince(own []*fleet.Record, theirs map[fleet.AccountID]*fleet.Record) (map[fleet.AccountID]givenTerms, error) {
	var commands []givenTerms
	err := a.log(givenFile).Read(func(entry []byte) error {
		var g givenTerms
		if json.Unmarshal(entry, &g) != nil {
			return statefile.ErrDamaged
		}
		commands = append(commands, g)
		return nil
	})
	given := map[fleet.AccountID]givenTerms{}
	for _, r := range own {
		i := slices.IndexFunc(commands, func(g givenTerms) bool { return r.Amended != nil && g.First <= r.Revision && r.Revision <= g.Last })
		if i < 0 {
			continue
		}
		for _, id := range r.Amended.Accounts {
			if g := given[id]; theirs[id] != nil && r.Supersedes(theirs[id]) {
				g.add(commands[i])
				given[id] = g
			}
		}
	}
	return given, err
}

// mergeTerms amends again each account that the folder amended without knowing of
// an earlier amendment among the news, and returns their names.
func (a *Authority) mergeTerms(own, news []*fleet.Record) (names []string, err error) {
	ours, theirs := latestAmendments(own), latestAmendments(news)
	maps.DeleteFunc(theirs, func(id fleet.AccountID, r *fleet.Record) bool { return r.Supersedes(ours[id]) })
	if len(theirs) == 0 {
		return nil, nil
	}
	learned, err := a.readRecords(learnedFile)
	if err != nil {
		return nil, err
	}
	for id, r := range latestAmendments(learned) {
		if r.Supersedes(theirs[id]) { // only an exit that is behind still shows it as the latest
			delete(theirs, id)
		}
	}
	bases := map[fleet.AccountID]*fleet.Record{}
	for _, r := range own {
		for id := range latestAmendments([]*fleet.Record{r}) {
			if theirs[id] != nil && theirs[id].Supersedes(r) && r.Supersedes(bases[id]) {
				bases[id] = r
			}
		}
	}
	given, err := a.givenSince(own, theirs)
	if err != nil {
		return nil, err
	}
	changed := termsChanges{}
	for u, err := range a.usersUnder(bases) {
		if err != nil {
			return nil, err
		} else if theirs[u.ID] == nil {
			continue
		}
		g, b, o, t := given[u.ID], u.Account, ours[u.ID].Amended.Terms, theirs[u.ID].Amended.Terms
		changed.add(fleet.Account{
			ID:          u.ID,
			Pool:        pick(g.Pool, b.Pool, o.Pool, t.Pool),
			Expires:     pick(g.Expires, b.Expires, o.Expires, t.Expires),
			RateKbit:    pick(g.Rate, b.RateKbit, o.RateKbit, t.RateKbit),
			MaxSessions: pick(g.MaxSessions, b.MaxSessions, o.MaxSessions, t.MaxSessions),
			QuotaMB:     pick(g.Quota, b.QuotaMB, o.QuotaMB, t.QuotaMB),
		})
		names = append(names, u.Name)
	}
	return names, a.signAmendments(changed, givenTerms{})
}
