package setup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// moveHome gives the operator's computer another address, and waits until the exits shut that out.
func (w *world) moveHome() {
	testkit.Check(w, w.desk.IP("addr add 11.22.9.9 dev lo\nroute replace %s dev to1 src 11.22.9.9\nroute replace %s dev to2 src 11.22.9.9\n", first, second))
	testkit.Eventually(w, "the detour", func() bool { return strings.Contains(w.statusSays(), "tries ssh") })
}

func (w *world) statusSays() string {
	_, said, _ := w.run(bedtest.Binary(w), "fleet", "status", filepath.Join(w.folder, "larchway-net"))
	return said
}

func TestCommandsOutlastAChangeOfTheOperatorsAddress(t *testing.T) {
	w := newWorld(t)
	machine := w.addServer(1, true)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	w.setUp("ada@" + second)
	if said := w.statusSays(); strings.Contains(said, "ssh") {
		t.Error("it uses ssh needlessly:", said)
	}

	w.moveHome()
	if status := w.operate("fleet", "status"); strings.Count(status, " ok ") < 6 || strings.Contains(status, "does not answer") {
		t.Errorf("the status is\n%s", status)
	}
	monitor := filepath.Join(w.folder, "monitor.json")
	w.operate("fleet", "monitor", "--out", monitor)
	if status, _, _ := w.run(bedtest.Binary(t), "fleet", "status", monitor); strings.Contains(status, " down ") || !strings.Contains(status, "this computer's address") {
		t.Errorf("to a monitor, the status is\n%s", status)
	}
	w.connect(w.operate("user", "add", "--name", "bob", "--expires", "1d"))
	w.fetch()
	if shown := w.operate("user", "show", "--name", "bob"); !strings.Contains(shown, "connected since") {
		t.Errorf("the account is\n%s", shown)
	}
	if _, said := w.must(bedtest.Binary(t), "user", "add", "--name", "eve", "--offline", filepath.Join(w.folder, "larchway-net")); strings.Contains(said, "ssh") {
		t.Error("it calls a server under --offline")
	}
	if _, said := w.must(bedtest.Binary(t), "user", "revoke", "--name", "bob", filepath.Join(w.folder, "larchway-net")); !strings.Contains(said, "Told") || strings.Count(said, "tries ssh") != 1 {
		t.Error("a revocation does not take one login")
	}
	testkit.Eventually(t, "every ssh to end with its command", func() bool {
		sockets, _ := w.must("ss", "-Htnp", "state", "established", "dport", "22")
		return sockets == ""
	})

	testkit.Check(t, machine.IP("link set eth0 down\n"))
	began := time.Now()
	if said := w.statusSays(); !strings.Contains(said, "did not help") || !strings.Contains(said, "ssh to ada@"+second) || strings.Contains(said, "no exit answers") {
		t.Error("it does not go on to the second server")
	}
	if took := time.Since(began); took > time.Minute {
		t.Errorf("with a dead server, the command or its ssh takes %v", took)
	}
	for _, exit := range []string{"e1", "e2"} {
		w.operate("node", "retire", "--name", exit, "--seized", "--offline")
		if strings.Contains(w.statusSays(), "ssh to ada@"+first) {
			t.Error("it logs in to a seized server")
		}
	}

	testkit.Check(t, os.WriteFile(filepath.Join(w.folder, "larchway-net/servers/servers.json"), []byte("{"), 0o600))
	if said := w.statusSays(); !strings.Contains(said, "servers.json") || !strings.Contains(said, "no exit answers") {
		t.Error("it does not name the damaged file")
	}
}

func TestAServerCanBeAddedFromANewAddress(t *testing.T) {
	for _, flags := range []string{"", "--relay-only"} {
		t.Run(flags, func(t *testing.T) {
			w := newWorld(t)
			w.addServer(1, false)
			w.addServer(2, false)
			w.setUp("ada@" + first)
			w.moveHome()
			if _, said := w.setUp(flags + " ada@" + second); strings.Count(said, "tries ssh") != 1 || strings.Contains(said, "Warning") {
				t.Error("it warns, or does not take one login")
			}
			testkit.Eventually(t, "the exits to admit the new address", func() bool { return w.statusSays() == "" })
		})
	}
}

func TestTheDetourLastsAsLongAsItsCommand(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	w.setUp("ada@" + second)
	// The folder is as release 0.5 left it.
	testkit.Check(t, os.Remove(w.inFolder("servers/servers.json")))
	logins := map[string]map[string]string{first: {"Destination": "ada@" + first}, second: {"Destination": "ada@" + second}}
	testkit.Check(t, statefile.Save(w.inFolder("servers/logins.json"), 1, logins))
	w.moveHome()
	w.operate("node", "drain", "--name", "e3", "--wait")
	if _, said := w.must(bedtest.Binary(t), "node", "retire", w.inFolder(""), "--name", "e1", "--seized"); strings.Contains(said, "ssh to ada@"+first) || w.liveKeys() != nil {
		t.Error("it logs in to the server that it calls seized, or leaves its key")
	}
}

func TestTheDetourFollowsExitsToTheServersOtherAddress(t *testing.T) {
	w := newWorld(t)
	machine := w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("--no-accounts ada@" + first)
	testkit.Check(t, machine.IP("addr add %s/24 dev eth0\n", besideFirst))
	testkit.Check(t, w.desk.IP("route add %s dev to1 src %s\n", besideFirst, site))
	w.onServer(first, "systemctl disable --now larchway-exit@e1") // setup stops the other as it starts this
	for i, name := range []string{"e1", "e2"} {
		w.operate("node", "set", "--offline", "--name", name, "--addr", fmt.Sprint(besideFirst, ":", 7000+10*i), "--out", filepath.Join(w.folder, name+".toml"))
	}
	w.setUp("--no-accounts ada@" + first)
	testkit.Check(t, w.desk.IP("addr add 11.22.9.9 dev lo\nroute replace %s dev to1 src 11.22.9.9\n", besideFirst))
	testkit.Eventually(t, "the detour", func() bool { return strings.Contains(w.statusSays(), "tries ssh") })
	w.operate("user", "revoke", "--name", "first")
}
