package setup_test

import (
	"net"
	"os/exec"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

const plainPortClosed = "TCP port 80 is closed"

func TestSetupSaysIfAFirewallClosesTheRedirectsPort(t *testing.T) {
	w := newWorld(t)
	server := w.addServer(1, false)
	if _, said := w.setUp("ada@" + first); !strings.Contains(said, "redirect on port 80") || strings.Contains(said, plainPortClosed) {
		t.Error("the open port is not listed, or is called closed")
	}
	rule := exec.Command("nft", "table ip other { chain c { type filter hook input priority 0; tcp dport 80 reject; }; }")
	testkit.Check(t, server.Start(rule))
	testkit.Check(t, rule.Wait())
	if _, said := w.setUp("ada@" + first); !strings.Contains(said, plainPortClosed) {
		t.Error("nothing tells of the closed port")
	}
}

func TestARelayServesBesideAnotherProgramOnTheRedirectsPort(t *testing.T) {
	w := newWorld(t)
	testkit.Check(t, w.addServer(1, false).Do(func() error {
		other, err := net.Listen("tcp", ":80")
		if err == nil {
			t.Cleanup(func() { other.Close() })
		}
		return err
	}))
	link, said := w.setUp("ada@" + first)
	if strings.Contains(said, "Warning") || strings.Contains(said, plainPortClosed) {
		t.Error("setup finds fault with that")
	}
	w.connect(link)
	if from := w.fetch(); from != first {
		t.Errorf("the site saw %s", from)
	}
}
