package setup_test

import (
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestSetupInstallsAHopThatLearnsOnlyItsGates(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	const gate, inner, hop = "11.22.2.2", "11.22.3.2", "11.22.4.2"
	for n := 1; n <= 4; n++ {
		w.addServer(n, false)
	}
	net := filepath.Join(w.folder, "larchway-net")
	operate := func(args string) string {
		out, _ := w.must(bedtest.Binary(w), strings.Fields(args)...)
		return out
	}
	w.setUp("ada@" + first)
	w.refuses("hop ada@"+hop+" --name h1", "has no gate")
	add := "node add " + net + " --role relay --hide-from-scans --out " + w.folder
	operate(add + "/g1.toml --name g1 --addr " + gate + ":443 --pool hop:h1")
	operate(add + "/i1.toml --name i1 --addr " + inner + ":443 --pool friends --behind-hop h1 --hop-addr " + hop + ":443," + hop + ":8443")
	w.setUp("ada@" + gate + " --relay-only")
	w.refuses("hop ada@"+gate+" --name h1", "a server of its own")
	w.refuses("hop ada@"+inner+" --name h1", "users are sent to")
	w.setUp("ada@" + inner + " --relay-only")

	w.refuses("ada@"+hop+" --accounts-only", "which every link names")
	w.refuses("ada@"+gate+" --accounts-only", "serves a hop")

	var pids []string
	for range 2 {
		if out, said := w.setUp("hop ada@" + hop + " --name h1"); out != "" || !strings.Contains(said, "logged in to i1 through the hop") {
			t.Errorf("it printed %q, or did not reach the inner relay", out)
		}
		pids = append(pids, w.onServer(hop, "cat /run/units/larchway-hop"))
	}
	if pids[0] != pids[1] {
		t.Error("a second run restarted the hop")
	}
	for _, flags := range []string{"--accounts-only", "--addr 11.22.4.3", "--net " + net + "2"} {
		w.refuses("ada@"+hop+" "+flags, "the server has a hop")
	}
	w.addServer(5, false)
	w.setUp("ada@11.22.5.2 --accounts-only")
	w.refuses("hop ada@11.22.5.2 --name h1", "has had the accounts service")
	w.onServer("11.22.5.2", "systemctl disable --now larchway-accounts; rm -r /etc/larchway")
	w.refuses("hop ada@11.22.5.2 --name h1", "/var/lib/larchway-accounts may still name the exits")
	operate(add + "/g2.toml --name g2 --addr 11.22.6.2:443 --pool hop:h2")
	operate(add + "/i2.toml --name i2 --addr 11.22.7.2:443 --pool family --behind-hop h2 --hop-addr " + hop + ":2053")
	w.refuses("hop ada@"+hop+" --name h2", `runs the hop "h1"`)

	w.connect(operate("user add " + net + " --name ada --pool friends"))
	if from := w.fetch(); from != first {
		t.Errorf("the site saw %q", from)
	}
	if found := w.onServer(hop, "grep -rlF -e "+first+" -e "+inner+" /etc/larchway /var/lib/larchway-hop /run/units || true"); found != "" {
		t.Errorf("the hop has another node's address in %s", found)
	}
}
