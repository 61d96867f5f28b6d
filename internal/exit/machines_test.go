package exit

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// This test only asks the policy; it sends nothing to the address.
func TestAnotherExitsMachineIsRefusedUntilItIsRetired(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x, other := r.exits[0], r.exits[1]
	second := netip.MustParseAddrPort("100.0.0.7:22")
	if !x.egress.Permits(second) {
		t.Fatal("the address is refused from the start")
	}
	other.stop() // or it would tell of its real addresses again
	other.wg.Wait()
	other.mesh.SetMachine([]netip.Prefix{netip.PrefixFrom(second.Addr(), 32)})
	eventually(t, "the address to be stored", func() bool {
		stored, _ := os.ReadFile(filepath.Join(x.cfg.StateDir, machinesFile))
		return bytes.Contains(stored, []byte("100.0.0.7"))
	})
	if x.egress.Permits(second) {
		t.Error("clients may reach the other exit's machine")
	}

	other.Close()
	x.Close()
	x = must(Start(x.cfg))
	defer x.Close()
	if x.egress.Permits(second) {
		t.Error("a restart forgot the address, while that exit was down")
	}
	testkit.Check(t, r.authority.SetState(other.node.Name, fleet.Retired))
	r.push(x)
	eventually(t, "a retired exit's word to lapse", func() bool { return x.egress.Permits(second) })
}

// This test too only asks the policy.
func TestAnExitTellsTheOthersWhichAddressesItHasNow(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, other, given := r.exits[0], r.exits[1], netip.MustParseAddrPort("100.0.0.7:22")
	other.stop()
	other.wg.Wait()
	other.mesh.SetMachine([]netip.Prefix{netip.PrefixFrom(given.Addr(), 32)})
	eventually(t, "the address to be refused", func() bool { return !x.egress.Permits(given) })
	other.tendMachines()
	eventually(t, "word that it has given the address up", func() bool { return x.egress.Permits(given) })
}

func TestAClientIsToldThatItsStandbyIsOnTheSameMachine(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	p := r.play(r.exits[0], r.account(fleet.Account{}))
	p.until("word of it", func() bool {
		p.to.update(func(*live, session.Time) {}) // as its next keep-alive would
		return must(join.ParseStandby(p.notes[join.NoteStandby])).SameMachine
	})
}
