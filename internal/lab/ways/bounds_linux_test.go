package ways

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// A downloadCut is a way in which a guest's download ends in a reset.
type downloadCut uint32

const (
	guestResetsAtTheEnd downloadCut = iota // it has read all that there is
	guestClosesUnread                      // its kernel may hold more than it read
	serverResets                           // the guest reads all that reaches it
	downloadCuts
)

// A guestDownload is what a guest asks of the server, and what came of it.
type guestDownload struct {
	cut        downloadCut
	size, read uint64
}

// serveCutDownloads sends as many bytes as each connection asks for.
func serveCutDownloads(l net.Listener) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			_ = conn.(*net.TCPConn).SetLinger(0)
			var request struct{ Cut, Size uint32 }
			if binary.Read(conn, binary.BigEndian, &request) != nil {
				return
			}
			_, _ = conn.Write(make([]byte, request.Size))
			if downloadCut(request.Cut) != serverResets {
				_, _ = io.Copy(io.Discard, conn)
			}
		}()
	}
}

// run returns the guest's address, or nothing if the link let no connection through.
func (d *guestDownload) run(guest *netns.Namespace, server string) (source string) {
	const patience = 10 * time.Second // a guest that gives up resets, which is one more way to be cut
	var conn net.Conn
	if guest.Do(func() (err error) { conn, err = net.DialTimeout("tcp", server, patience); return err }) != nil {
		return ""
	}
	defer conn.Close()
	_ = conn.(*net.TCPConn).SetLinger(0)
	_ = conn.SetDeadline(time.Now().Add(patience))
	_ = binary.Write(conn, binary.BigEndian, []uint32{uint32(d.cut), uint32(d.size)})
	wanted := map[downloadCut]uint64{guestResetsAtTheEnd: d.size, guestClosesUnread: d.size / 2, serverResets: d.size + 1}[d.cut]
	n, err := io.CopyN(io.Discard, conn, int64(wanted))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		d.cut = guestClosesUnread
	}
	d.read = uint64(n)
	return conn.LocalAddr().String()
}

// check compares an event with what the guest got.
func (d guestDownload) check(r *report.Reset) error {
	least, most := r.DownDelivered, max(r.DownDelivered, r.DownAtMost)
	if r.DownPending {
		least = 0 // it says what the guest gets if it reads on
	}
	arrived := d.read
	if d.cut == guestClosesUnread {
		arrived = d.size // at most
	}
	if d.read > most || least > arrived || r.DownExact && r.DownAtMost != 0 {
		return fmt.Errorf("the guest had %+v, and the event is %+v", d, *r)
	}
	return nil
}

// lastResets returns the latest stream_reset of each source.
func lastResets(c *testbed.Client) map[string]*report.Reset {
	last := map[string]*report.Reset{}
	for _, e := range testkit.Must(c.Events(report.StreamReset)) {
		last[e.Source] = e.Reset
	}
	return last
}

func TestAGuestOnALossyLinkGetsNoMoreAndNoLessThanIsStated(t *testing.T) {
	testkit.Long(t)
	bedtest.Need(t, "nft")
	t.Parallel()
	const downloads, lossPercent = 150, 20
	bed := startSite(t)
	c := startDevice(t, bed, resolver)
	guest := addGuest(t, c)
	const lose = "table inet lossy { chain in { type filter hook prerouting priority -400; iifname %q numgen random mod 100 < %d drop; }; }"
	testkit.Check(t, c.Host.Namespace().NFT(lose, "box", lossPercent))
	testkit.Check(t, guest.NFT(lose, "eth0", lossPercent))
	server := testkit.Must(bed.OriginHost.Listen("tcp", ":8001"))
	defer server.Close()
	go serveCutDownloads(server)

	var mu sync.Mutex
	var guests sync.WaitGroup
	bySource, random := map[string]guestDownload{}, rand.New(rand.NewPCG(1, 2))
	for i := range downloads {
		d := guestDownload{cut: downloadCut(i) % downloadCuts, size: 2 + random.Uint64N(1<<(8+i%10))}
		guests.Go(func() {
			source := d.run(guest, netip.AddrPortFrom(bed.OriginHost.Addr, 8001).String())
			mu.Lock()
			defer mu.Unlock()
			bySource[source] = d
		})
		time.Sleep(10 * time.Millisecond)
	}
	guests.Wait()
	delete(bySource, "")
	// A stop cuts the streams whose guest's reset was lost, so that each has its last event.
	testkit.Check(t, c.Stop(t.Context()))

	events, bounded, beyondLower := lastResets(c), 0, 0
	for source, d := range bySource {
		r := events[source]
		if r == nil {
			if d.read > 0 {
				t.Errorf("the guest had %+v, and there is no event", d)
			}
			continue
		}
		if err := d.check(r); err != nil {
			t.Error(err)
		}
		if r.DownAtMost > 0 {
			bounded++
		}
		if d.read > r.DownDelivered {
			beyondLower++
		}
	}
	t.Logf("of %d downloads, %d had bounds, and %d read more than the lower one", len(bySource), bounded, beyondLower)
	if len(bySource) < downloads/2 {
		t.Errorf("only %d downloads began", len(bySource))
	}
}
