package hop

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/sys/udpio"
)

// sockets is a network that only counts its open associations.
type sockets struct {
	front.Network
	open int
}

func (s *sockets) Associate(context.Context, front.Receiver) (front.Association, error) {
	s.open++
	return s, nil
}

func (s *sockets) Send(dest.Addr, []byte) {}

func (s *sockets) Close() error {
	s.open--
	return nil
}

// A table is a hop's flows on a port of loopback, to which each answer goes too.
type table struct {
	*flows
	sockets sockets
	port    *udpio.Conn
}

func newTable(t *testing.T) *table {
	tb := &table{port: testkit.Must(udpio.Listen("127.0.0.1:0"))}
	t.Cleanup(func() { tb.port.Close() })
	tb.flows = newFlows(&tb.sockets, new(users))
	return tb
}

func (tb *table) from(addr netip.AddrPort) *flow {
	return tb.find(context.Background(), flowKey{tb.port, addr})
}

func source(i int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, byte(i >> 8), byte(i)}) }

func TestForgedSendersDisplaceNoCarrier(t *testing.T) {
	tb := newTable(t)
	carrier := tb.from(tb.port.LocalAddr())
	tb.answer(carrier, []byte("pong"))
	for i := range 5000 {
		tb.from(netip.AddrPortFrom(source(i), 1))
	}
	if tb.from(tb.port.LocalAddr()) != carrier || tb.sockets.open != maxUnanswered+1 {
		t.Errorf("the carrier lost its flow, or %d are open", tb.sockets.open)
	}
}

func TestOneAddressOpensOnlyItsShare(t *testing.T) {
	tb := newTable(t)
	start := time.Now()
	for port := range uint16(5000) {
		tb.from(netip.AddrPortFrom(source(1), port))
	}
	if most := opensBurst + opensPerSecond*time.Since(start).Seconds(); float64(tb.sockets.open) > most {
		t.Errorf("one address has opened %d flows", tb.sockets.open)
	}
	if tb.from(netip.AddrPortFrom(source(2), 1)) == nil {
		t.Error("another address is refused")
	}
}

func TestUsersWhoHaveGoneAreForgotten(t *testing.T) {
	tb := newTable(t)
	tb.answer(tb.from(tb.port.LocalAddr()), []byte("pong"))
	tb.from(netip.AddrPortFrom(source(1), 1))
	if tb.closeSilent(time.Now().Add(5 * time.Minute)); tb.sockets.open != 1 {
		t.Errorf("%d flows outlast an outage, and only the answered one should", tb.sockets.open)
	}
	tb.closeSilent(time.Now().Add(6 * time.Minute))
	if left := tb.sockets.open + len(tb.byKey) + len(tb.users.bySource); left > 0 {
		t.Errorf("%d traces are left", left)
	}
}

func TestUsersShareTurnsOnlyWhenTheyMust(t *testing.T) {
	var us users
	holders := map[uint16]*user{}
	for i := range numbers {
		u := us.enter(time.Now(), source(i))
		holders[u.number] = u
	}
	if len(holders) != numbers {
		t.Fatalf("%d users have %d numbers", numbers, len(holders))
	}
	if us.leave(time.Now(), holders[7]); us.enter(time.Now(), source(1000)).number != 7 {
		t.Error("a free number was passed over")
	}
	if us.enter(time.Now(), netip.MustParseAddr("2001:db8::1")) != us.enter(time.Now(), netip.MustParseAddr("2001:db8:0:1::2")) {
		t.Error("one subscriber's IPv6 addresses are two users")
	}
}

func TestAnAddressThatClosesEverythingOpensNoFaster(t *testing.T) {
	var us users
	now, opened := time.Now(), 0
	for range 10_000 {
		now = now.Add(time.Millisecond)
		if u := us.enter(now, source(1)); u != nil {
			opened++
			us.leave(now, u)
		}
		us.forget(now)
	}
	if most := opensBurst + 10*opensPerSecond; opened > most {
		t.Errorf("it opened %d in 10 s, where %d are allowed", opened, most)
	}
}

func TestANumberStaysWithItsUserWhileTheExitCountsClosedConnections(t *testing.T) {
	var us users
	now := time.Now()
	visit := func(i int) uint16 {
		now = now.Add(time.Second)
		u := us.enter(now, source(i))
		us.leave(now, u)
		return u.number
	}
	first := visit(1)
	if visit(2) == first || visit(1) != first {
		t.Error("a newcomer inherited a number, or its user shed it")
	}
	us.forget(now.Add(seatKept + time.Second))
	if us.seats[first].last.IsValid() {
		t.Error("the address is kept for ever")
	}
}
