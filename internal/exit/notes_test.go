package exit

import (
	"slices"
	"testing"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

func TestAClientHearsThatARelayOfItsFormerPoolIsRetired(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, former := r.exits[0], r.addRelay()
	must(r.authority.AddNode(authority.NodeSpec{Role: fleet.RoleRelay, Name: "staff", Pool: "staff", Addr: r.freeAddr()}, ""))
	invite := r.account(fleet.Account{Pool: "staff"})
	r.push(x)
	p, kept := r.play(x, invite), []fleet.Relay{*former.Record.Relay}
	p.core.SetNote(x.now(), join.NoteHaveRelays, join.Number(fleet.DigestRelays(invite.Relays)))
	p.core.SetNote(x.now(), join.NoteHaveOthers, fleet.MarshalOthers(kept))
	must(r.authority.ChangeNode(former.Name, "", func(_ *authority.NodeSpec, s *fleet.State) error {
		*s = fleet.Retired
		return nil
	}))
	r.push(x)
	p.until("the list", func() bool { return p.notes[join.NoteRelays] != nil })
	list := new(join.RelayAssembler).Add(join.NoteRelays, p.notes[join.NoteRelays])
	if got := must(invite.Authority.UpdateRelays(kept, list)); !slices.Equal(got, invite.Relays) {
		t.Errorf("it has %+v", got)
	}
	if stranger, _ := x.fleet.Relays(invite.Account).WithOthers(nil); len(stranger.Retired) > 0 {
		t.Error("an account that never had the relay would hear of it")
	}
}

// A client forgets whatever a full list leaves out.
func TestRelaysThatDoNotRunYetDisplaceNone(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x := r.exits[0]
	inUse := *r.authority.Nodes()[len(r.exits)].Record.Relay
	have := []fleet.Relay{inUse}
	for range 4 * fleet.RelaysPerAccount {
		r.addRelay()
	}
	r.push(x)
	var invite *fleet.Invite
	var ranked []*fleet.Record
	for invite == nil || slices.ContainsFunc(ranked, func(record *fleet.Record) bool { return *record.Relay == inUse }) {
		invite = r.account(fleet.Account{})
		ranked = x.fleet.Relays(invite.Account).Ranked
	}
	p := r.play(x, invite)
	awaitList := func(running int, done func() bool) {
		p.until("the list", func() bool {
			for _, record := range ranked[:running] {
				x.advisor.board.Post(record.Relay.ID, &advice.Bulletin{At: advice.TagOf(record.Relay.Addr)})
			}
			p.core.SetNote(x.now(), join.NoteHaveRelays, join.Number(1))
			pages := new(join.RelayAssembler)
			for kind := join.NoteRelays; p.notes[session.NoteKind(kind)] != nil; kind++ {
				if list := pages.Add(kind, p.notes[session.NoteKind(kind)]); list != nil {
					have = must(invite.Authority.UpdateRelays(have, list))
					break
				}
			}
			return done()
		})
	}
	if awaitList(1, func() bool { return slices.Contains(have, *ranked[0].Relay) }); !slices.Contains(have, inUse) {
		t.Errorf("the client is left with one relay that runs, and %d that do not", len(have)-1)
	}
	awaitList(fleet.RelaysPerAccount, func() bool { return len(have) >= fleet.RelaysPerAccount })
}
