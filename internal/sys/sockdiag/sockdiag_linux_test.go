package sockdiag

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

// Docker masquerades whatever comes from its bridge's address, even if it stays on the machine.
func TestAPeerIsFoundBehindTheMachinesOwnNAT(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	machine, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(machine)
	testkit.Check(t, machine.IP("link set lo up\naddr add 172.17.0.1/32 dev lo\naddr add 192.0.2.1/32 dev lo\n"))
	const rules = "table ip nat { chain out { type nat hook postrouting priority 100; ip saddr 172.17.0.1 snat to 192.0.2.1; }; }"
	if err := machine.Do(exec.Command("nft", rules).Run); err != nil {
		t.Skip("this kernel has no NAT:", err)
	}
	testkit.Check(t, machine.Do(func() error {
		l := testkit.Must(net.Listen("tcp", "172.17.0.1:0"))
		defer l.Close()
		program := testkit.Must(net.Dial("tcp", l.Addr().String()))
		defer program.Close()
		c := testkit.Must(l.Accept())
		defer c.Close()
		if _, ok := Peer(c); !ok {
			t.Errorf("the socket at %v is not found as %v", program.LocalAddr(), c.RemoteAddr())
		}
		stranger := samePort{c, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 9), Port: c.RemoteAddr().(*net.TCPAddr).Port}}
		if _, ok := Peer(stranger); ok {
			t.Error("it is taken for another machine's, which has the same port")
		}
		return nil
	}))
}

type samePort struct {
	Connection
	from net.Addr
}

func (c samePort) RemoteAddr() net.Addr { return c.from }

func TestARowThatATableRepeatsIsOneSocket(t *testing.T) {
	const row = "0: 0A00000A:1000 0A01010A:0050 04 00000100:00000007 00:00000000 00000000 0 0 0 1\n"
	e := ends{netip.MustParseAddrPort("10.0.0.10:4096"), netip.MustParseAddrPort("10.1.1.10:80")}
	rows := func(tables ...string) []Socket {
		h := holder{copies: make(map[string]tableCopy)}
		for i, text := range tables {
			h.dirs = append(h.dirs, t.TempDir())
			testkit.Check(t, os.WriteFile(h.dirs[i]+"/tcp", []byte(text), 0o600))
		}
		testkit.Check(t, h.read("tcp", e.from.Addr()))
		return h.copies["tcp"].rows[e]
	}
	if got := rows(row + row); len(got) != 1 || got[0] != (Socket{Unread: 7, Orphan: true}) {
		t.Errorf("one namespace has %v", got)
	}
	if got := rows(row, row); len(got) != 2 {
		t.Errorf("two namespaces have %v", got)
	}
}

// Each stream whose program has half-closed asks from a goroutine of its own.
func TestAskingDoesNotGrowTheCallersStack(t *testing.T) {
	const askers, mostEach = 200, 32 << 10
	l := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	program := testkit.Must(net.Dial("tcp", l.Addr().String()))
	defer program.Close()
	c := testkit.Must(l.Accept())
	defer c.Close()
	if _, ok := Peer(c); !ok {
		t.Skip("this kernel does not tell of sockets")
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection would shrink the stacks
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var asked sync.WaitGroup
	for range askers {
		asked.Add(1)
		go func() {
			Peer(c)
			asked.Done()
			<-t.Context().Done()
		}()
	}
	asked.Wait()
	runtime.ReadMemStats(&after)
	if each := (int64(after.StackInuse) - int64(before.StackInuse)) / askers; each > mostEach {
		t.Errorf("each stack has grown to %d bytes", each)
	}
}
