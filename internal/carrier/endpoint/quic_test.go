package endpoint

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/outgoing"
	"larchway.example/larchway/internal/lab/lease"
)

func TestEarlyMessageTravelsWithTheRequest(t *testing.T) {
	relay := startRelay(t)
	for _, lean := range []bool{false, true} {
		p := newPath(t, relay.Addr(), 5*time.Millisecond, nil)
		dial(t, p.target(), carrier.Options{Early: true, Lean: lean}).echo(t, "sent once")
	}
}

func TestEarlyDialIsRefusedLater(t *testing.T) {
	testkit.Slow(t)
	to := target(startRelay(t).Addr(), carrier.QUIC)
	to.Secret[0]++
	c, err := tryDial(t, to, carrier.Options{Early: true})
	if err == nil {
		err = testkit.Receive(t, c.ended)
	}
	if !errors.Is(err, carrier.ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestDialSurvivesTheLossOfAnyRunOfPackets(t *testing.T) {
	testkit.Slow(t)
	relay := startRelay(t)
	var wg sync.WaitGroup
	for i := range 14 * 3 * 2 {
		first, length, lean := i/6, 1+i%3, i%2 == 0
		n := -1
		p := newPath(t, relay.Addr(), 5*time.Millisecond, func(bool, []byte) bool {
			n++
			return first <= n && n < first+length
		})
		wg.Go(func() {
			if _, err := tryDial(t, p.target(), carrier.Options{Lean: lean}); err != nil {
				t.Errorf("%d lost from packet %d, lean %v: %v", length, first, lean, err)
			}
		})
	}
	wg.Wait()
}

func TestOnlyNewerPacketsMoveTheReturnAddress(t *testing.T) {
	relay := startRelay(t)
	p := newPath(t, relay.Addr(), 0, nil)
	c := dial(t, p.target(), carrier.Options{})
	id := testkit.Receive(t, relay.accepted)

	// Nothing that the handshake left on its way is this long, with a short header.
	late := strings.Repeat("late", carrier.MaxPayload/4)
	held := make(chan []byte, 1)
	var old *net.UDPConn
	p.with(func() {
		old = p.back
		p.drop = func(up bool, packet []byte) bool {
			hold := up && len(packet) > len(late) && packet[0]&0x80 == 0
			if hold {
				offer(held, packet)
			}
			return hold
		}
	})
	c.say(late)
	packet := testkit.Receive(t, held)
	moved := p.move()
	c.echo(t, "from the new address")

	testkit.Must(old.Write(packet))
	c.hear(t, late)
	testkit.Must(old.Write(packet))
	if addr, _ := relay.RemoteAddr(id); addr.String() != moved.LocalAddr().String() {
		t.Errorf("the carrier is at %v, not %v", addr, moved.LocalAddr())
	}
	c.echo(t, "and no repeat before this")
}

func TestANewAddressIsToldOfAndWorksMeanwhile(t *testing.T) {
	relay := startRelay(t)
	p := newPath(t, relay.Addr(), 0, nil)
	c := dial(t, p.target(), carrier.Options{})
	moved := p.move()
	for range 100 {
		c.echo(t, "from the new address")
	}
	_, source, ok := carrier.ParsePong(testkit.Receive(t, c.moves).Payload)
	if !ok || source.String() != moved.LocalAddr().String() {
		t.Errorf("told of a move to %v, not %v", source, moved.LocalAddr())
	}
}

// A first pong from the new address would hide the move, if the word of it were lost.
func TestAYoungCarrierHasNoPongUntilItConfirmsAMove(t *testing.T) {
	relay := startRelay(t)
	p := newPath(t, relay.Addr(), 0, nil)
	c := dial(t, p.target(), carrier.Options{})
	p.move()
	c.Send([]carrier.Message{{Type: carrier.Pong, Payload: []byte("withheld")}})
	c.echo(t, "from the new address")
	token, _, _ := carrier.ParsePong(testkit.Receive(t, c.moves).Payload)
	c.Send([]carrier.Message{{Type: carrier.Moved, Payload: token}, {Type: carrier.Pong, Payload: []byte("echoed")}})
	c.hear(t, "echoed")
}

func TestPacketsFitThePathAndLookLikeQUIC(t *testing.T) {
	for addr, largest := range map[string]int{"127.0.0.1:0": 1280 - 20 - 8, "[::1]:0": 1280 - 40 - 8} {
		t.Run(addr, func(t *testing.T) {
			probe, err := net.ListenPacket("udp", addr)
			if err != nil {
				t.Skip(err)
			}
			probe.Close()
			relay := startRelay(t, func(c *Config) { c.Addr = netip.MustParseAddrPort(addr) })
			// A relay's disguise has a few longer ones over IPv4, with which no message may be lost.
			p := newPath(t, relay.Addr(), 0, func(_ bool, packet []byte) bool { return len(packet) > largest })
			c := dial(t, p.target(), carrier.Options{})
			for range 30 { // enough to draw a probe
				c.echo(t, strings.Repeat("x", carrier.MaxPayload))
			}
			const repeats = 50
			for range repeats {
				c.echo(t, "the same every time")
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			// They are the handshake's, and Caddy's probes, each once.
			const wideFlight = 1280
			probes := map[int]bool{1366: true, 1409: true, 1430: true}
			for i, packet := range slices.Concat(p.up, p.down) {
				size, isOfHandshake := len(packet), packet[0]&0x80 != 0
				mayBeLong := i >= len(p.up) && relay.Addr().Addr().Is4() && (isOfHandshake && size <= wideFlight || probes[size])
				if delete(probes, size); size > largest && !mayBeLong || packet[0]&0x40 == 0 {
					t.Errorf("a packet of %d bytes starts with %#x", size, packet[0])
				}
			}
			if relay.Addr().Addr().Is4() && len(probes) == 3 {
				t.Error("no probe was lost")
			}
			for _, packets := range [][][]byte{p.up, p.down} {
				flags := map[byte]bool{}
				for _, packet := range packets[len(packets)-repeats:] {
					flags[packet[0]] = true
				}
				if len(flags) < 8 {
					t.Errorf("only %d first bytes", len(flags))
				}
			}
		})
	}
}

// Chromium keeps to the ID in the server's first packet, in the clear for all to see.
func TestConnectionIDNeverChangesUnderChromesHello(t *testing.T) {
	// The certificate's length decides which datagram offers a new ID.
	for _, name := range []string{seed.Name(), strings.Repeat("long.", 24) + "example"} {
		relay := startRelay(t, func(c *Config) { c.Site.Name = name })
		p := newPath(t, relay.Addr(), 5*time.Millisecond, nil)
		began := time.Now()
		dial(t, p.target(), carrier.Options{}).echo(t, "hello")
		if time.Since(began) >= time.Second {
			t.Skip("the machine stalled for as long as the stack is kept from a new ID")
		}
		p.with(func() {
			id := p.down[0][7:11] // after the flags, the version, an empty ID and a length
			for _, packet := range p.up {
				short := packet[0]&0x80 == 0
				if short && (!bytes.Equal(packet[1:5], id) || packet[0]&0x20 != 0) || !short && packet[5] == 4 && !bytes.Equal(packet[6:10], id) {
					t.Errorf("a packet starts with %x; want the ID %x, and no spin bit", packet[:10], id)
				}
			}
		})
	}
}

func TestIdleClosedAndFailedCarriersAreSilent(t *testing.T) {
	testkit.Slow(t)
	relay := startRelay(t)
	idle, closed, early := newPath(t, relay.Addr(), 0, nil), newPath(t, relay.Addr(), 0, nil), newPath(t, relay.Addr(), 0, nil)
	blocked := newPath(t, relay.Addr(), 0, func(bool, []byte) bool { return true })
	dial(t, idle.target(), carrier.Options{})
	dial(t, closed.target(), carrier.Options{}).Close()
	dial(t, early.target(), carrier.Options{Early: true}).Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := outgoing.Dial(ctx, blocked.target(), carrier.Options{}, nil); err == nil {
		t.Fatal("dialled through a blocked path")
	}

	counts := func() (n [5]int) {
		for i, p := range []*path{idle, closed, early, blocked} {
			p.with(func() { n[i] = len(p.up) })
		}
		idle.with(func() { n[4] = len(idle.down) })
		return n
	}
	time.Sleep(500 * time.Millisecond) // for what is on its way
	before := counts()
	time.Sleep(1500 * time.Millisecond) // past QUIC's next resends
	if after := counts(); after != before {
		t.Errorf("packet counts went from %v to %v", before, after)
	}
}

func TestPortOfAClosedCarrierCanDialAgain(t *testing.T) {
	relay := startRelay(t)
	p := newPath(t, relay.Addr(), 0, nil)
	for range 3 {
		c := dial(t, p.target(), carrier.Options{})
		c.echo(t, "same address and port")
		c.Close()
	}
}

// Left to itself, the kernel would answer from 127.0.0.1.
func TestWildcardListenerAnswersFromThePublicAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback address")
	}
	public := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), lease.For(t).Port())
	startRelay(t, func(c *Config) { c.Addr, c.Public = netip.AddrPortFrom(netip.IPv4Unspecified(), public.Port()), public })
	dial(t, target(public, carrier.QUIC), carrier.Options{}).echo(t, "hello")
}

// The stack's own resend has a new packet number, so only a nack draws the same bytes twice.
func TestOnlyAClientWithTheSecretDrawsRepeatsOfALostHandshake(t *testing.T) {
	testkit.Slow(t)
	relay := startRelay(t)
	for _, stranger := range []bool{false, true} {
		var lost []byte
		// A repeat lacks the first one's padding, which changes its length and its tag.
		isLost := func(d []byte) bool { return len(d) >= 1200 && bytes.Equal(d[20:1100], lost[20:1100]) }
		p := newPath(t, relay.Addr(), 5*time.Millisecond, func(up bool, packet []byte) bool {
			first := !up && lost == nil && len(packet) >= 1200
			if first {
				lost = packet
			}
			// On a busy machine, that resend could make the nack needless.
			return first || !up && !stranger && len(packet) >= 1200 && packet[0]&0xf0 == 0xc0 && !isLost(packet)
		})
		to := p.target()
		if stranger {
			to.Secret[0]++
		}
		if _, err := tryDial(t, to, carrier.Options{}); stranger != errors.Is(err, carrier.ErrRefused) {
			t.Errorf("stranger %v: %v", stranger, err)
		}
		p.with(func() {
			others := slices.DeleteFunc(slices.Clone(p.down), isLost)
			if sent := len(p.down) - len(others); stranger != (sent == 1) {
				t.Errorf("stranger %v: the lost datagram was sent %d times", stranger, sent)
			}
		})
	}
}

// If a NAT had changed the address meanwhile, that would be a second new flow within the second.
func TestAPatientDialThatLostAPartSendsNothingMoreInItsFirstSecond(t *testing.T) {
	testkit.Slow(t)
	relay := startRelay(t)
	const helloPackets = 4 // two datagrams, twice
	var sent, answers int
	var quiet time.Duration
	began := time.Now()
	p := newPath(t, relay.Addr(), 5*time.Millisecond, func(up bool, _ []byte) bool {
		if !up {
			answers++
			return answers > 1 && sent <= helloPackets
		}
		if sent++; sent == helloPackets+1 {
			quiet = time.Since(began)
		}
		return false
	})
	dial(t, p.target(), carrier.Options{Patient: true, Early: true}).echo(t, "hello")
	p.with(func() {
		if quiet < time.Second {
			t.Errorf("it replied after %v", quiet)
		}
	})
}
