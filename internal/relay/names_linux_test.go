package relay

import (
	"crypto/tls"
	"net/netip"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/lab/lease"
)

func TestACellsAddressFollowsChangesToWhatTheRelayAnswersTo(t *testing.T) {
	n, block := newNetwork(t, 1), lease.For(t).Prefix()
	own, cell := netip.MustParseAddrPort(block+"1:17443"), netip.MustParseAddrPort(block+"2:17443")
	a := testkit.Must(authority.Open(filepath.Join(filepath.Dir(n.nodePath), "net")))
	defer a.Close()
	renew := func(hidden bool) *nodefile.Node {
		return testkit.Must(a.ChangeNode("r", "", func(s *authority.NodeSpec, _ *fleet.State) error {
			s.Addr, s.NewSecret = own, true
			s.Settings.HideFromScans, s.Settings.CellAddresses = hidden, 1
			s.Settings.CellSpares = []nodefile.CellSpare{{Addr: cell, Listen: cell}}
			return nil
		}))
	}
	answersTo := func(name string) bool {
		dialer := tls.Dialer{Config: &tls.Config{ServerName: name, InsecureSkipVerify: true}}
		conn, err := dialer.DialContext(t.Context(), "tcp", cell.String())
		if err == nil {
			conn.Close()
		}
		return err == nil
	}
	m := newMover(Config{Node: renew(false), StateDir: t.TempDir()})
	testkit.Check(t, m.ensureRunning())
	defer func() { m.relay.Close() }()
	command(t, m.relay, 1)
	name := cellStatus(m.relay).Open[0].Entry.ServerName

	testkit.Check(t, m.start(renew(true)))
	if answersTo("") || !answersTo(name) {
		t.Error("hiding the relay has not hidden its cell's address, or has closed it")
	}

	testkit.Check(t, m.start(renew(true)))
	m.relay.names.list([]string{"listed.test"})
	if !answersTo("listed.test") {
		t.Error("it refuses a name that was listed after the relay's own address changed")
	}
	if answersTo(m.relay.node.Record.Relay.ServerName) {
		t.Error("it answers to the name of the relay's own address")
	}

	testkit.Check(t, m.start(renew(false)))
	if !answersTo("") {
		t.Error("it is still hidden after the setting was turned off")
	}
}
