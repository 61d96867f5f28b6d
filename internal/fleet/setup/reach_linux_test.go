package setup_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestARelayThatUsersCannotLogInToDrawsAWarning(t *testing.T) {
	for port, c := range map[string]struct{ chain, sound string }{
		"TCP port 443": {"type nat hook prerouting priority dstnat; tcp dport 443 redirect to :22;", "UDP port 443"},
		"UDP port 443": {"type filter hook input priority 0; udp dport 443 drop;", "TCP port 443"},
	} {
		t.Run(port, func(t *testing.T) {
			w := newWorld(t)
			rule := exec.Command("nft", "table ip other { chain c { "+c.chain+" }; }")
			testkit.Check(t, w.addServer(1, false).Start(rule))
			testkit.Check(t, rule.Wait())
			_, said := w.setUp("ada@" + first)
			_, warning, _ := strings.Cut(said, "Warning")
			if !strings.Contains(warning, port) || strings.Contains(warning, c.sound) {
				t.Errorf("the warning is %q", warning)
			}
		})
	}
}

func TestAServerThatRunsOnIPv6StaysThere(t *testing.T) {
	w := newWorld(t)
	both := w.addServer(1, false)
	testkit.Check(t, w.desk.IP("addr add 2a0b:2::1/64 dev to1 nodad\n"))
	testkit.Check(t, both.IP("addr add 2a0b:2::2/64 dev eth0 nodad\n"))
	// ssh is to show the name in its settings, and to call the address.
	ssh := filepath.Join(w.folder, "ssh")
	script := string(testkit.Must(os.ReadFile(ssh)))
	script = strings.Replace(script, "exec ", `[ "$2" = -G ] && echo hostname vps.invalid && exit; exec `, 1)
	w.setUp("ada@2a0b:2::2")
	testkit.Check(t, os.WriteFile(ssh, []byte(script), 0o700))
	if _, said := w.setUp("ada@2a0b:2::2"); !strings.Contains(said, "The server at 2a0b:2::2") {
		t.Error("a second run chose another address")
	}
}

func TestASecondRunLetsTheOperatorBackInToEveryExit(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	net := filepath.Join(w.folder, "larchway-net")
	_, said := w.must(bedtest.Binary(t), "node", "set", net, "--name", "e1", "--operator-from", "11.22.9.9/32", "--out", filepath.Join(w.folder, "e1.toml"))
	if !strings.Contains(said, fmt.Sprintf("Warning: e1 no longer admits %s/32", site)) {
		t.Error("nothing warns the operator")
	}
	testkit.Eventually(t, "the status names the cause", func() bool {
		status, _ := w.must(bedtest.Binary(t), "fleet", "status", net)
		return strings.Contains(status, "this computer's address") && !strings.Contains(status, " down ")
	})
	if _, said = w.setUp("ada@" + first); strings.Contains(said, "Warning") {
		t.Error("the operator is still shut out")
	}
}
