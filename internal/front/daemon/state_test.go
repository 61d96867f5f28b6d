package daemon

import (
	"io"
	"log"
	"net/netip"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/front/core"
)

var quiet = log.New(io.Discard, "", 0)

func TestAKilledClientIsNotFound(t *testing.T) {
	config := Config{StateDir: t.TempDir(), Log: quiet}
	folder := testkit.Must(dial.OpenFolder(config.StateDir))
	announce(config, "link", Address{Proxy: "127.0.0.1:1"})
	folder.Close()
	_, err := Find(config.StateDir)
	wantError(t, err, "no client is running")
}

func TestAPasswordNeedNotBeUTF8(t *testing.T) {
	config, address := Config{StateDir: t.TempDir(), Log: quiet}, Address{Proxy: "127.0.0.1:1", Password: "\xef\xe0\xf0"}
	defer testkit.Must(dial.OpenFolder(config.StateDir)).Close()
	announce(config, "link", address)
	if found, err := Find(config.StateDir); found != address || err != nil {
		t.Errorf("found %q, %v", found, err)
	}
}

// links returns that many to a network whose nodes never run.
func links(t *testing.T, names ...string) (links []string) {
	a := testkit.Must(authority.Init(filepath.Join(t.TempDir(), "net")))
	defer a.Close()
	for _, node := range []authority.NodeSpec{{Role: fleet.RoleExit, Name: "e1"}, {Role: fleet.RoleExit, Name: "e2"}, {Role: fleet.RoleRelay, Name: "r1"}} {
		node.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, node.Name[0], node.Name[1]}), 443)
		testkit.Must(a.AddNode(node, ""))
	}
	for _, name := range names {
		links = append(links, testkit.Must(a.AddUser(name, fleet.Account{})).String())
	}
	return links
}

func TestARestartDoesNotUndoARelink(t *testing.T) {
	l, dir := links(t, "a", "b", "c"), t.TempDir()
	start := func(given string, standing bool, want string) {
		t.Helper()
		config := Config{Invite: given, Standing: standing, StateDir: dir, Log: quiet}
		invite, err := chooseInvite(config)
		if invite != want || err != nil {
			t.Fatalf("it chose another link: %v", err)
		}
		announce(config, invite, Address{})
	}
	start(l[0], true, l[0])
	testkit.Check(t, core.RememberInvite(dir, l[1]))
	start(l[0], true, l[1])
	start("", false, l[1])
	start(l[0], true, l[1])
	start(l[2], true, l[2]) // the file was changed
	testkit.Check(t, core.RememberInvite(dir, l[1]))
	start(l[2], false, l[2]) // an argument is meant as it is
	start(l[0], false, l[0])
	start(l[2], true, l[2])
}

func TestARestartKeepsTheLastOfSeveralRelinks(t *testing.T) {
	l := links(t, "a", "b", "c")
	for _, file := range []string{filepath.Join(t.TempDir(), "invite"), ""} {
		config := Config{Invite: l[0], Standing: true, InviteFile: file, StateDir: t.TempDir(), Log: quiet}
		announce(config, l[0], Address{})
		if file != "" {
			testkit.Check(t, core.WriteIfChanged(file, l[1]))
		}
		for _, link := range l[1:] {
			testkit.Check(t, core.RememberInvite(config.StateDir, link))
			testkit.Check(t, rememberRelink(config, link))
		}
		config.Invite = l[1]
		if invite, err := chooseInvite(config); invite != l[2] || err != nil {
			t.Errorf("with the file %q, it went back to an earlier link: %v", file, err)
		}
	}
}
