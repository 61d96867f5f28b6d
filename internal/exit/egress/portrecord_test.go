package egress

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// A keeper stands for the other exits.
type keeper struct {
	sync.Mutex
	backup []byte
	latest uint64
	away   bool
	recall func([]byte)
}

func (k *keeper) FetchBackups(context.Context, <-chan struct{}) uint64 {
	k.Lock()
	defer k.Unlock()
	if !k.away {
		k.recall(k.backup)
	}
	return k.latest
}

func (k *keeper) Backup(_ context.Context, sealed []byte) bool {
	k.Lock()
	defer k.Unlock()
	if !k.away {
		k.backup = sealed
	}
	return !k.away
}

// keep runs KeepPorts until crash is called, or the test ends.
func keep(t testing.TB, e *Egress, k *keeper) (crash func()) {
	if e.cfg.Log = slog.New(slog.DiscardHandler); e.cfg.PortFile == "" {
		e.cfg.PortFile = filepath.Join(t.TempDir(), "ports")
	}
	k.recall = e.RecallPorts
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { e.KeepPorts(ctx, k) })
	crash = func() { cancel(); running.Wait(); e.Close() }
	t.Cleanup(crash)
	return crash
}

func awaitPorts(t testing.TB, e *Egress) {
	testkit.Eventually(t, "ports to be reserved", func() bool {
		e.ports.mu.Lock()
		defer e.ports.mu.Unlock()
		return !e.ports.comingLocked()
	})
}

func start(t testing.TB, e *Egress, k *keeper) *Egress {
	keep(t, e, k)
	awaitPorts(t, e)
	return e
}

// narrowClaim is a TCP port that keeps other runs of these tests from the 400 UDP ports that begin there.
// They are above those that Linux hands out.
var narrowClaim = sync.OnceValue(func() *net.TCPListener {
	for port := 61600; ; port += 400 {
		if l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}); err == nil || port > 64700 {
			return testkit.Must(l, err)
		}
	}
})

func firstNarrowPort() uint16 { return narrowClaim().Addr().(*net.TCPAddr).AddrPort().Port() }

// narrow returns an Egress with n of those ports.
func narrow(n uint16, file string) *Egress {
	cfg := loopback
	cfg.PortFile = file
	e := New(cfg)
	e.ports = newPorts(int(n), portRange{firstNarrowPort(), firstNarrowPort() + n - 1}, cfg.Secret, e.bindUDP, func(int) {})
	return e
}

func somePeer(n uint16) netip.AddrPort { return netip.AddrPortFrom(netip.IPv4Unspecified(), n) }

func openPort(t *testing.T, e *Egress, now time.Time, account fleet.AccountID, peer uint16) *port {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if p, grant := e.ports.open(now, User{Account: account}, netip.MustParseAddr("127.0.0.1"), somePeer(peer)); p != nil {
			return p
		} else if grant != delayed {
			break
		}
	}
	t.Fatal("no port")
	return nil
}

// The first run ends with no last word, right after its flows began. The second
// then uses every port that it will.
func TestNoPortOfAnEarlierRunIsUsedUnheard(t *testing.T) {
	for _, disk := range []string{"same", "old", "empty", "damaged", "same, and no other exit", "full, and no other exit"} {
		t.Run(disk, func(t *testing.T) {
			file, k, server := filepath.Join(t.TempDir(), "ports"), new(keeper), listenUDP(t)
			if k.away = disk == "full, and no other exit"; k.away {
				file += strings.Repeat("s", 250) // which leaves no room for a temporary file's name
				testkit.Check(t, os.WriteFile(file, nil, 0o600))
			}
			e := narrow(200, file)
			crash := keep(t, e, k)
			awaitPorts(t, e)
			testkit.Eventually(t, "the record, which a slow disk gets after the keeper", func() bool { _, err := os.Stat(file); return err == nil })
			old := testkit.Must(os.ReadFile(file))
			var calls []call
			for account := range fleet.AccountID(80) {
				awaitPorts(t, e)
				calls = append(calls, place(t, e, 1+account, server))
			}
			used := map[netip.AddrPort]bool{}
			for _, c := range calls {
				if used[c.port] = true; !c.port.IsValid() {
					t.Fatal("a flow got no port")
				}
				c.Close()
			}
			crash()
			if size := len(testkit.Must(os.ReadFile(file))); size != len(old) {
				t.Errorf("a record of %d bytes followed one of %d", size, len(old))
			}
			switch disk {
			case "old":
				testkit.Must(0, os.WriteFile(file, old, 0o600))
			case "empty":
				testkit.Must(0, os.Remove(file))
			case "damaged":
				testkit.Must(0, os.Truncate(file, 100))
			case "same, and no other exit":
				k.away = true
			}

			e = start(t, narrow(200, file), k)
			flows := 0
			for ; ; flows++ {
				awaitPorts(t, e)
				c := place(t, e, fleet.AccountID(1000+flows), server)
				if !c.port.IsValid() {
					break
				} else if used[c.port] {
					t.Fatalf("flow %d got port %v, to which the server may still be replying", flows, c.port)
				}
				c.expect(t, server)
			}
			if flows < 50 {
				t.Errorf("only %d flows got a port", flows)
			}
		})
	}
}

func TestWithItsRecordLostAnExitWatchesEachPortFirst(t *testing.T) {
	e, now := narrow(8, ""), time.Now()
	if start(t, e, &keeper{latest: 1}); place(t, e, 1, listenUDP(t)).port.IsValid() {
		t.Fatal("a flow got a port that nobody has listened to")
	}
	e.ports.settle(now)
	talked, quiet := e.ports.watched.Front().Value.(*port), e.ports.watched.Len()-1
	stray(listenUDP(t), netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), talked.local.Port()))
	testkit.Eventually(t, "the datagram to arrive", talked.Readable)
	e.ports.settle(now.Add(quietFor))
	for i := range quiet {
		p := openPort(t, e, now.Add(restFor), fleet.AccountID(1+i), 9)
		defer p.close()
		if p.local.Port() == talked.local.Port() {
			t.Error("a port came back while its peer was sending")
		}
	}
}

func TestNothingIsSentUntilThePortIsRecorded(t *testing.T) {
	testkit.Slow(t)
	blocker, k, server := filepath.Join(t.TempDir(), "folder"), &keeper{away: true}, listenUDP(t)
	testkit.Must(0, os.WriteFile(blocker, nil, 0o600))
	e := narrow(200, filepath.Join(blocker, "ports"))
	o := new(owner)
	f := newFlow(e, o)
	defer f.Close()
	f.Send(dest.FromAddrPort(udpAddr(server)), nil)
	keep(t, e, k)
	if awaitPorts(t, e); o.sockets.Load() != 0 || place(t, e, 2, server).port.IsValid() {
		t.Fatal("a flow got a port that neither the disk nor another exit knows of")
	}
	k.Lock()
	k.away = false
	k.Unlock()
	hear(t, server) // the first datagram has waited
}

func TestARecordThatComesLateIsObeyed(t *testing.T) {
	k := new(keeper)
	e := narrow(200, "")
	crash := keep(t, e, k)
	awaitPorts(t, e)
	used := slices.Clone(e.ports.queue.reserved)
	crash()
	e = start(t, narrow(200, ""), &keeper{away: true})
	e.RecallPorts(k.backup)
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	if got := slices.Sorted(slices.Values(e.ports.queue.suspect)); !slices.Equal(got, slices.Sorted(slices.Values(used))) {
		t.Errorf("the suspects are %v, and the earlier run had %v", got, used)
	}
}

// Each flow's server falls silent for long enough that its port is settled.
func TestAPortMeetsItsPeerAgainOnlyAfterAllTheOthers(t *testing.T) {
	const ports = 200
	e, server := start(t, narrow(ports, ""), new(keeper)), listenUDP(t)
	pass := stopClock(e)
	last := map[netip.AddrPort]int{}
	for i := range 3 * ports {
		awaitPorts(t, e)
		c := place(t, e, fleet.AccountID(1+i), server)
		// Another program may have a few.
		if before, ok := last[c.port]; !c.port.IsValid() || ok && i-before < ports-10 {
			t.Fatalf("flows %d and %d both had port %v", before, i, c.port)
		}
		last[c.port] = i
		c.Close()
		pass(time.Hour)
	}
}

func TestAKnownPeerGetsAPortThatIsNewToIt(t *testing.T) {
	e, now := start(t, narrow(200, ""), new(keeper)), time.Now()
	first := e.ports.queue.reserved[0]
	e.ports.past[first] = history{former: setOf(somePeer(9))}
	for _, peer := range []uint16{9, 10} {
		p := openPort(t, e, now, 1, peer)
		defer p.close()
		if (p.local.Port() == first) != (peer == 10) {
			t.Errorf("peer %d got port %d, and port %d has known peer 9", peer, p.local.Port(), first)
		}
	}
}

func TestOneAccountCannotHurryThePortsRound(t *testing.T) {
	e, now := start(t, narrow(200, ""), new(keeper)), time.Now()
	own := openPort(t, e, now, 1, 9)
	e.ports.retire(now, own, setOf(somePeer(9)))
	for e.ports.fresh.Allow(now.Sub(e.ports.began), 1, freshGap, freshBurst) {
	}
	p := openPort(t, e, now, 1, 10)
	defer p.close()
	if p != own {
		t.Errorf("beyond its share the account got port %v, and not its own %v", p.local, own.local)
	}
	openPort(t, e, now, 2, 9).close()
}

func TestEveryVersionOfThePortFile(t *testing.T) {
	for _, name := range []string{"ports-v1", "ports-v2"} {
		file := filepath.Join(t.TempDir(), "ports")
		testkit.Must(0, os.WriteFile(file, testkit.Must(os.ReadFile(filepath.Join("testdata", name))), 0o600))
		e := narrow(1, file)
		e.ports.queue = newPortQueue(portRange{40000, 50999})
		if got := start(t, e, new(keeper)).ports.queue.suspect; !slices.Equal(slices.Sorted(slices.Values(got)), []uint16{40001, 50002}) {
			t.Errorf("%s: the suspects are %v", name, got)
		}
	}
}

func TestProcessesOfOneExitShareNoPort(t *testing.T) {
	k, file := new(keeper), filepath.Join(t.TempDir(), "ports")
	older := start(t, narrow(200, file), k)
	older.Yield()
	head := start(t, narrow(200, ""), &keeper{away: true})
	head.Inherit(older.Unsettled())
	theirs := portSet(older.Unsettled())
	head.ports.mu.Lock()
	defer head.ports.mu.Unlock()
	q := &head.ports.queue
	if len(q.suspect) != minBlock || slices.ContainsFunc(slices.Concat(q.idle, q.pending, q.reserved), theirs.has) {
		t.Errorf("the head keeps off %v, and the older process has %v", q.suspect, older.ports.queue.reserved)
	}
}

func TestAnOlderProcessBorrowsPortsOnceItsOwnAreUsed(t *testing.T) {
	older := start(t, narrow(400, ""), new(keeper))
	older.Yield()
	head := start(t, narrow(400, ""), new(keeper))
	used := map[uint16]bool{}
	for i := range uint16(3 * minBlock) {
		head.Inherit(older.Unsettled())
		if awaitPorts(t, head); older.WantsPorts() {
			loan, _ := head.LendPorts()
			older.BorrowPorts(loan)
		}
		for _, e := range []*Egress{older, head} {
			p := openPort(t, e, time.Now(), fleet.AccountID(i), i)
			if p.close(); used[p.local.Port()] {
				t.Fatalf("port %d was handed out twice", p.local.Port())
			}
			used[p.local.Port()] = true
		}
	}
}

func TestAPortFileOfALaterVersionIsRefused(t *testing.T) {
	file := filepath.Join(t.TempDir(), "ports")
	for content, refused := range map[string]bool{"larchway ports 99\n...": true, portFileHeader: false, portFileHeader1: false, "larch": false} {
		testkit.Check(t, os.WriteFile(file, []byte(content), 0o600))
		if err := CheckPortFile(file); (err != nil) != refused {
			t.Errorf("%q: %v", content, err)
		}
	}
}

func TestTheRecordIsWrittenOnceTheDiskTakesIt(t *testing.T) {
	testkit.Slow(t)
	blocker := filepath.Join(t.TempDir(), "folder")
	testkit.Check(t, os.WriteFile(blocker, nil, 0o600))
	file := filepath.Join(blocker, "ports")
	start(t, narrow(200, file), new(keeper))
	testkit.Check(t, errors.Join(os.Remove(blocker), os.Mkdir(blocker, 0o700)))
	testkit.Eventually(t, "the file", func() bool { _, err := os.Stat(file); return err == nil })
}

func TestADamagedRecordIsNotTakenForAFirstRun(t *testing.T) {
	file := filepath.Join(t.TempDir(), "ports")
	testkit.Check(t, os.WriteFile(file, []byte(portFileHeader+"torn"), 0o600))
	if place(t, start(t, narrow(8, file), &keeper{away: true}), 1, listenUDP(t)).port.IsValid() {
		t.Error("a flow got a port that nobody has listened to")
	}
}

func TestAnExitThatKeepsCrashingStillHasPorts(t *testing.T) {
	testkit.Slow(t)
	file, k := filepath.Join(t.TempDir(), "ports"), new(keeper)
	cfg := loopback
	cfg.PortFile = file
	for range 40 {
		e := New(cfg)
		crash := keep(t, e, k)
		awaitPorts(t, e)
		crash()
		if len(e.ports.queue.reserved) == 0 {
			t.Fatalf("all %d ports are suspects, though none was used", len(e.ports.queue.suspect))
		}
	}
}

func TestAnExitKnowsWhetherAnyRunHasUsedAPort(t *testing.T) {
	e, k := narrow(200, ""), new(keeper)
	crash := keep(t, e, k)
	if awaitPorts(t, e); e.UsedPorts() {
		t.Error("a new exit has used some")
	}
	if place(t, e, 1, listenUDP(t)); !e.UsedPorts() {
		t.Error("it has used none, after a flow")
	}
	if crash(); !start(t, narrow(200, e.cfg.PortFile), k).UsedPorts() {
		t.Error("it has used none, after a restart")
	}
}
