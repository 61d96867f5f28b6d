package setup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// These tests are of servers that are no longer as the first run left them.

func TestARunKeepsTheFlagsThatTheOperatorWrote(t *testing.T) {
	const file = "/etc/larchway/accounts.env"
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	heading := w.onServer(first, "grep ^# "+file)
	// A proxy's name in the environment spares the run its wait for pages that are no longer public.
	run := func(flags ...string) {
		w.must("env", append([]string{"LARCHWAY_PROXY=127.0.0.1:1", bedtest.Binary(t), "setup", "ada@" + first}, flags...)...)
	}
	for _, flags := range []string{
		"API_FLAGS=\nPAGES_FLAGS=",
		"API_FLAGS=\nPAGES_FLAGS=\"--pages-listen localhost:8080 --pages-behind-proxy\"",
		"API_FLAGS='--listen 127.0.0.1:8001'\nPAGES_FLAGS='--pages-listen 127.0.0.1:8080 --pages-behind-proxy'",
		"API_FLAGS=\nPAGES_FLAGS=\"--pages-listen 127.0.0.1:8080 \\\n --pages-behind-proxy\"",
	} {
		text, edited := strings.TrimSpace(heading)+"\n"+flags+"\n", filepath.Join(w.folder, "edited")
		testkit.Check(t, os.WriteFile(edited, []byte(text), 0o600))
		w.onServer(first, "cp "+edited+" "+file+"; systemctl restart larchway-accounts")
		testkit.Eventually(t, "the API", func() bool { return strings.Contains(w.onServer(first, "ss -Hltn"), "127.0.0.1:800") })
		run()
		if after := w.onServer(first, "cat "+file); strings.TrimSpace(after) != strings.TrimSpace(text) {
			t.Errorf("a run has changed\n%s\nto\n%s", text, after)
		}
	}
	run("--pages-url", first+":8444")
	w.expectService(first + ":8444")
}

func TestAServerThatACDNHasLeftGetsNoNewKey(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	serveBehindCDN := func(server string) { // the variable spares the run its wait for a CDN that is not there
		w.must("env", "LARCHWAY_PROXY=127.0.0.1:1", bedtest.Binary(t), "setup", "ada@"+server, "--pages-url", "my.example:8443", "--pages-ip", "11.22.8.8")
	}
	serveBehindCDN(first)
	w.setUp("ada@" + second)
	for _, name := range []string{"e1", "e2", "r1"} {
		w.operate("node", "retire", "--name", name, "--seized")
	}
	serveBehindCDN(second)
	w.wipe(first)
	w.setUp("--relay-only ada@" + first)
	if keys := w.liveKeys(); len(keys) != 1 || strings.Contains(w.onServer(first, "ls /etc/larchway"), "accounts") {
		t.Error("the relay's server has the accounts service again, and the keys in force are", keys)
	}
}

func TestTheAddressesGoBackFromAServerWhoseKeyIsRevoked(t *testing.T) {
	const third = "11.22.3.2"
	w := newWorld(t)
	for i := 1; i <= 3; i++ {
		w.addServer(i, false)
	}
	w.setUp("--no-accounts ada@" + first)
	w.setUp("--accounts-only ada@" + second)
	earlier := w.liveKeys()[0]
	w.setUp("--accounts-only ada@" + third)
	w.wipe(second)
	w.setUp("--accounts-only ada@" + second)
	if address := w.address(); !strings.Contains(address, third) {
		t.Error("mending the former host has moved the addresses to", address)
	}
	for _, key := range w.liveKeys() {
		if key != earlier {
			w.operate("accounts", "key", "revoke", "--name", key)
		}
	}
	w.setUp("--accounts-only ada@" + second)
	w.expectService(second)
}

func TestAServerThatAnEarlierReleaseRebuiltIsNotTakenForSeized(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("--no-accounts ada@" + first)
	for _, name := range []string{"e1", "e2", "r1"} {
		w.operate("node", "retire", "--name", name, "--seized", "--offline")
	}
	w.wipe(first)
	w.setUp("--no-accounts ada@" + first)
	// The folder is as release 0.5 left it.
	testkit.Check(t, os.Remove(w.inFolder("servers/servers.json")))
	testkit.Check(t, statefile.Save(w.inFolder("servers/logins.json"), 1, map[string]map[string]string{first: {"Destination": "ada@" + first}}))
	w.moveHome()
	w.operate("user", "revoke", "--name", "first")
	w.wipe(first)
	w.setUp("--no-accounts ada@" + first)
}
