package exit

import (
	"slices"
	"testing"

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

// A client of an earlier release forgets whatever a full list leaves out.
func TestAListOfRelaysThatDoNotRunNamesTheOneInUse(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x := r.exits[0]
	for range 4 * fleet.RelaysPerAccount {
		r.addRelay()
	}
	r.push(x)
	inUse := func(relay fleet.Relay) bool { return relay.ID == r.authority.Nodes()[len(r.exits)].ID }
	invite := r.account(fleet.Account{})
	for slices.ContainsFunc(x.fleet.Relays(invite.Account).Ranked, func(record *fleet.Record) bool { return inUse(*record.Relay) }) {
		invite = r.account(fleet.Account{})
	}
	for x.advise(x.fleet.Relays(invite.Account).Ranked, 0, 1)[0].Kinds.Usable() {
		x.advisor.board.Tick()
	}
	p, pages := r.play(x, invite), new(join.RelayAssembler)
	p.core.SetNote(x.now(), join.NoteHaveRelays, join.Number(1))
	var list []byte
	p.until("the list", func() bool {
		for kind := join.NoteRelays; list == nil && p.notes[session.NoteKind(kind)] != nil; kind++ {
			list = pages.Add(kind, p.notes[session.NoteKind(kind)])
		}
		return list != nil
	})
	if got := must(invite.Authority.UpdateRelays(nil, list)); !slices.ContainsFunc(got, inUse) {
		t.Errorf("the client is left with %d relays that do not run", len(got))
	}
}
