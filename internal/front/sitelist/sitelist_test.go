package sitelist

import (
	"context"
	"io"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/front/rules"
)

// A network has signed some lists. Its exit sends one of them, whatever is asked.
type network struct {
	link  string
	lists map[string][]byte

	mu    sync.Mutex
	sends []byte
	down  bool
	asked int
}

func newNetwork(t *testing.T, lists ...string) *network {
	a := testkit.Must(authority.Init(filepath.Join(t.TempDir(), "net")))
	defer a.Close()
	for i, role := range []fleet.Role{fleet.RoleExit, fleet.RoleRelay} {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i + 1)}), 443)
		testkit.Must(a.AddNode(authority.NodeSpec{Role: role, Name: string(rune('a' + i)), Addr: addr}, ""))
	}
	n := &network{link: testkit.Must(a.AddUser("u", fleet.Account{})).String(), lists: map[string][]byte{}}
	for _, text := range lists {
		testkit.Check(t, a.SetDomestic([]byte(text)))
		testkit.Check(t, a.DB().View(func(tx *logdb.Tx) error {
			c, _ := tx.Row(entry.Domestic, 0).Get(entry.SignedList)
			n.lists[text] = append([]byte(nil), c.Value...)
			return nil
		}))
	}
	return n
}

func (n *network) Invite() string { return n.link }

func (n *network) DomesticList(ctx context.Context, _ uint64) ([]byte, error) {
	n.mu.Lock()
	signed, down := n.sends, n.down
	n.sends = nil
	n.asked++
	n.mu.Unlock()
	if down {
		<-ctx.Done()
	}
	return signed, ctx.Err()
}

// send has the exit answer the next check with a list, and waits for that.
func (n *network) send(signed []byte) {
	synctest.Wait()
	n.mu.Lock()
	n.sends = signed
	n.mu.Unlock()
	time.Sleep(checkEvery)
	synctest.Wait()
}

type user struct {
	*testing.T
	*Follower
	rules rules.Set
}

func start(t *testing.T, n *network, dir string, on bool) *user {
	u := &user{T: t}
	u.Follower = Follow(Config{Client: n, StateDir: dir, Rules: &u.rules, On: on, Log: log.New(io.Discard, "", 0)})
	t.Cleanup(u.Close)
	return u
}

func (u *user) expect(direct, says string) {
	u.Helper()
	for _, name := range []string{"old.ru", "new.ru", "forged.com"} {
		if isDirect := u.rules.Match(dest.Addr{Name: name}) == rules.Direct; isDirect != (name == direct) {
			u.Errorf("%s goes direct: %v", name, isDirect)
		}
	}
	if line := u.Describe(texts.Match()); !strings.Contains(line, says) {
		u.Errorf("it says %q, want %q", line, says)
	}
}

func TestTheListIsOffAndUnfetchedUntilTheUserChooses(t *testing.T) {
	n, dir := newNetwork(t, "new.ru\n"), t.TempDir()
	today := time.Now().UTC().Format("2006-01")
	synctest.Test(t, func(t *testing.T) {
		u := start(t, n, dir, false)
		if n.send(n.lists["new.ru\n"]); n.asked > 0 {
			t.Error("a list that is off was fetched")
		}
		if text := u.Text(t.Context(), texts.Match()); !strings.HasPrefix(text, "# The list of "+today) || !strings.HasSuffix(text, "ranges.\nnew.ru\n") {
			t.Errorf("the user sees %q", text)
		}
		u.expect("", "")
		u.Turn(true)
		u.expect("new.ru", "1 names")
		u.Turn(false)
		u.expect("", "")
	})
}

func TestOnlyALaterListOfTheOwnNetworkIsTakenEvenAfterARestart(t *testing.T) {
	n, other, dir := newNetwork(t, "old.ru\n", "new.ru\n", "com\n", ""), newNetwork(t, "forged.com\n"), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		u := start(t, n, dir, true)
		n.send(nil)
		u.expect("", "There is no list")
		n.send(n.lists["old.ru\n"])
		u.expect("old.ru", "1 names")
		n.send(n.lists["new.ru\n"])
		u.Close()

		n.down = true
		u = start(t, n, dir, true)
		u.expect("new.ru", "1 names")
		u.Close()

		n.down = false
		u = start(t, n, dir, true)
		altered := append([]byte(nil), n.lists["old.ru\n"]...)
		altered[1]++ // its serial
		for _, c := range []struct {
			signed []byte
			why    string
		}{{n.lists["old.ru\n"], "older"}, {other.lists["forged.com\n"], "not signed"}, {altered, "not signed"}, {n.lists["com\n"], "whole world"}} {
			n.send(c.signed)
			u.expect("new.ru", c.why)
		}
		u.Close()

		stranger := start(t, other, dir, true)
		stranger.expect("", "")
		stranger.Close()

		u = start(t, n, dir, true)
		n.send(n.lists[""])
		u.expect("", "There is no list")
		n.send(n.lists["new.ru\n"])
		u.expect("", "older")
		u.Close()

		testkit.Check(t, os.WriteFile(filepath.Join(dir, listFile), []byte("damaged"), 0o600))
		u = start(t, n, dir, true)
		n.send(n.lists["new.ru\n"])
		u.expect("new.ru", "1 names")
	})
}
