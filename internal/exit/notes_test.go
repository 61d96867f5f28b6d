package exit

import (
	"slices"
	"testing"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/join"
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
