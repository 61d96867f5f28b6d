package trunk

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/pump"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/udpio"
)

func TestMixedBatchesReachTheirExitsInOrder(t *testing.T) {
	t.Parallel()
	exits := []*testExit{1: startExit(t, 1), 2: startExit(t, 2)}
	r := startRelay(t, identity(network, fleet.RoleRelay, relayID), exitAt(1, exits[1].Addr()), exitAt(2, exits[2].Addr()))
	testkit.Eventually(t, "both trunks are up", func() bool { return r.Up(1) && r.Up(2) })

	src := rand.NewChaCha8([32]byte{2})
	rng := rand.New(src)
	for range 10 {
		var batch []carrier.Envelope
		for range 200 {
			payload := make([]byte, []int{0, 40, rng.IntN(MaxPacket), MaxPacket, MaxPacket}[rng.IntN(5)])
			_, _ = src.Read(payload)
			batch = append(batch, data(carrier.ID(rng.Uint32()), 1+uint16(rng.IntN(2)), payload))
		}
		r.Forward(batch, func(*carrier.Envelope) {})
		for _, want := range batch {
			e := exits[want.Exit]
			p := testkit.Receive(t, e.packets)
			if p.Route != (Route{relayID, uint32(want.Carrier)}) || !bytes.Equal(p.Data, want.Payload) {
				t.Fatalf("got %d bytes on %v, want %d on carrier %d", len(p.Data), p.Route, len(want.Payload), want.Carrier)
			}
			b := e.Batch()
			b.Add(p.Route, p.Data)
			b.Send()
			if m := testkit.Receive(t, r.messages); m.Carrier != want.Carrier || m.Exit != want.Exit || !bytes.Equal(m.Payload, want.Payload) {
				t.Fatalf("the echo of carrier %d came back as carrier %d", want.Carrier, m.Carrier)
			}
		}
	}

	r.Closed(2, 9)
	if route := testkit.Receive(t, exits[2].closed); route != (Route{relayID, 9}) {
		t.Errorf("told that %v closed", route)
	}
	b := exits[1].Batch()
	if b.Add(Route{Relay: relayID + 1}, nil) || b.Add(Route{Relay: relayID}, make([]byte, MaxPacket+1)) {
		t.Error("Add took a packet that cannot be sent")
	}
	b.Send()
}

func TestSmallPacketsShareADatagram(t *testing.T) {
	t.Parallel()
	r, p, e := startTapped(t)
	var batch []carrier.Envelope
	for id := range carrier.ID(20) {
		batch = append(batch, data(id, exitID, make([]byte, 50)))
	}
	r.Forward(batch, func(*carrier.Envelope) {})
	for range batch {
		testkit.Receive(t, e.packets)
	}
	_, toExit, _ := p.captured()
	for _, d := range toExit {
		if len(d) > 20*50 {
			return
		}
	}
	t.Error("no datagram held all twenty")
}

func TestExitStartsLateCrashesAndReturns(t *testing.T) {
	t.Parallel()
	p := startTap(t)
	r := startRelay(t, identity(network, fleet.RoleRelay, relayID), exitAt(exitID, p.LocalAddr()))
	if r.send("too early") {
		t.Error("up with no exit")
	}
	e := startExit(t, exitID)
	p.leadTo(e.Addr())
	roundTrip(t, r, e)

	p.leadTo(netip.AddrPort{})
	testkit.Eventually(t, "the trunk is found dead", func() bool { return !r.send("lost") })
	testkit.Eventually(t, "the tap has swallowed those", func() bool {
		_, toExit, _ := p.captured()
		return toExit[len(toExit)-1][0] == typeHello
	})
	e = startExit(t, exitID)
	p.leadTo(e.Addr())
	roundTrip(t, r, e)

	e.Close()
	testkit.Eventually(t, "the goodbye arrives", func() bool { return (*r.links.Load())[exitID].channel() == nil })
}

func TestATrunkThatWorksOnlyFromTheExitIsDown(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r, p, e := startTapped(t)
	is := func(up bool) func() bool {
		return func() bool {
			b := e.Batch()
			b.Add(Route{relayID, 5}, []byte("down"))
			b.Send()
			testkit.Receive(t, r.messages)
			return r.send("up") == up && e.Isolated() != up
		}
	}
	p.oneWay.Store(true)
	testkit.Eventually(t, "the trunk is found dead", is(false))
	p.oneWay.Store(false)
	testkit.Eventually(t, "it is back", is(true))
}

func TestAnExitThatAnIdleRelayReachesIsNotIsolated(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r, p, e := startTapped(t)
	startRelay(t, identity(network, fleet.RoleRelay, relayID+1), exitAt(exitID, e.Addr()))
	testkit.Eventually(t, "the idle trunk is up", func() bool { return (*e.current.Load())[relayID+1] != nil })
	p.mute.Store(true)
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		r.send("up")
		if testkit.Receive(t, e.packets); e.Isolated() {
			t.Fatal("it calls itself isolated")
		}
	}
}

func TestAnExitThatSomeRelaysDoNotReachNamesThoseThatDo(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	e := startExit(t, exitID)
	const relays, inUse, reaching = 4, 2, 3 // the others are cut off while idle
	var taps []*tap
	var all []*testRelay
	for id := range uint16(relays) {
		taps = append(taps, startTap(t))
		taps[id].leadTo(e.Addr())
		all = append(all, startRelay(t, identity(network, fleet.RoleRelay, relayID+id), exitAt(exitID, taps[id].LocalAddr())))
		testkit.Eventually(t, "the trunk is up at both ends", all[id].answered)
	}
	for _, p := range taps[:reaching] {
		p.mute.Store(true)
	}
	namesTheWay := func() bool {
		e.jobs <- func() { e.lateFor = 0 } // or each stall of this machine would rightly silence it for seconds
		for id := range uint16(inUse) {
			e.Notify(Route{Relay: relayID + id}, nil)
		}
		ways := e.Ways()
		if ways != nil && !slices.Equal(ways, []uint16{relayID + reaching}) {
			t.Fatalf("it names %v", ways)
		}
		return ways != nil
	}
	testkit.Eventually(t, "word of the ways", namesTheWay)
	for _, r := range all[:reaching] {
		testkit.Eventually(t, "a keep-alive that the exit hears and cannot answer", func() bool { namesTheWay(); return !r.Up(exitID) })
	}
	for _, p := range taps {
		p.mute.Store(false)
	}
	testkit.Eventually(t, "it names none once all do", func() bool { return e.Ways() == nil })
}

func TestIdleTrunksAreTriedWhenThoseInUseFail(t *testing.T) {
	t.Parallel()
	e := startExit(t, exitID)
	startRelay(t, identity(network, fleet.RoleRelay, relayID), exitAt(exitID, e.Addr()))
	testkit.Eventually(t, "the idle trunk is up", func() bool { return (*e.current.Load())[relayID] != nil })
	e.inAdmit(func() {
		idle := (*e.current.Load())[relayID]
		before := idle.sealed()
		if e.reviewIsolation(map[uint16]bool{relayID + 1: true}); idle.sealed() == before {
			t.Error("its relay was not made to ping")
		}
	})
}

func TestADoubtedExitTriesItsTrunksAndNamesNoneIfAllWork(t *testing.T) {
	t.Parallel()
	e := startExit(t, exitID)
	startRelay(t, identity(network, fleet.RoleRelay, relayID), exitAt(exitID, e.Addr()))
	testkit.Eventually(t, "the idle trunk is up", func() bool { return (*e.current.Load())[relayID] != nil })
	e.inAdmit(func() {
		e.cfg.Doubted = func() bool { return true }
		idle := (*e.current.Load())[relayID]
		before := idle.sealed()
		idle.silence = 0
		e.reviewIsolation(nil)
		if e.reviewIsolation(nil); idle.sealed() == before {
			t.Error("its relay was not made to ping")
		}
		if ways := e.Ways(); ways != nil {
			t.Errorf("it names %v, so its clients would dial for nothing", ways)
		}
	})
}

func TestAnExitWhoseAnswersAreLostIsIsolatedThoughAnIdleRelayIsHeard(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r, p, e := startTapped(t)
	other := startTap(t)
	other.leadTo(e.Addr())
	idle := startRelay(t, identity(network, fleet.RoleRelay, relayID+1), exitAt(exitID, other.LocalAddr()))
	testkit.Eventually(t, "the idle trunk is up", func() bool { return (*e.current.Load())[relayID+1] != nil })
	for _, mute := range []bool{true, false} {
		p.mute.Store(mute)
		other.mute.Store(mute)
		testkit.Eventually(t, "the exit sees how it stands", func() bool {
			if c := (*idle.links.Load())[exitID].channel(); c != nil {
				c.signal(kindNotice, 0)
			}
			r.send("up")
			testkit.Receive(t, e.packets)
			return e.Isolated() == mute
		})
	}
}

func TestRoutesSurviveNewKeys(t *testing.T) {
	t.Parallel()
	r, _, e := startTapped(t)
	for range 2 * maxSpares {
		old := (*e.current.Load())[relayID]
		r.mu.Lock()
		l := (*r.links.Load())[exitID]
		l.watch.age = rekeyAfter // so that it goes on asking, should a late Pong make this Hello a doubt
		r.helloLocked(l)
		r.mu.Unlock()
		testkit.Eventually(t, "the exit has new keys", func() bool {
			roundTrip(t, r, e)
			return (*e.current.Load())[relayID] != old
		})
	}
	e.mu.RLock()
	defer e.mu.RUnlock()
	if len(e.channels) > 1+maxSpares {
		t.Errorf("the exit keeps %d channels for one relay", len(e.channels))
	}
}

func TestReplaysAndJunkChangeNothing(t *testing.T) {
	t.Parallel()
	r, p, e := startTapped(t)
	relay, toExit, toRelay := p.captured()

	// Everything again, on the same path and from many other ports.
	var sent, answered atomic.Int64
	for _, d := range toExit {
		_ = p.WriteTo(d, e.Addr())
	}
	for range 3 * maxSpares {
		other := testkit.Must(udpio.Listen("127.0.0.1:0"))
		defer other.Close()
		welcomed := make(chan bool, len(toExit))
		go serve(other, func(batch []udpio.Packet) {
			for _, d := range batch {
				answered.Add(int64(len(d.Data)))
				welcomed <- true
			}
		})
		for _, d := range toExit {
			_ = other.WriteTo(d, e.Addr())
			if d[0] == typeHello {
				sent.Add(int64(len(d)))
			}
		}
		for _, d := range toRelay {
			_ = other.WriteTo(d, relay)
		}
		testkit.Receive(t, welcomed)
		roundTrip(t, r, e)
	}

	// Damaged copies pass the cheap checks more often than noise would.
	rng := rand.New(rand.NewPCG(3, 0))
	for to, datagrams := range map[netip.AddrPort][][]byte{e.Addr(): toExit, relay: toRelay} {
		for range 30 {
			for _, d := range datagrams {
				d = bytes.Clone(d)
				d[rng.IntN(len(d))] ^= 1 << rng.IntN(8)
				_ = p.WriteTo(d, to)
				_ = p.WriteTo(d[:1+rng.IntN(len(d))], to)
			}
			roundTrip(t, r, e)
		}
	}
	if answered.Load() >= sent.Load() {
		t.Errorf("strangers were sent %d bytes for %d of Hellos", answered.Load(), sent.Load())
	}
	if e.Stats().Junk == 0 || r.Stats().Junk == 0 {
		t.Errorf("junk was not counted: %+v, %+v", e.Stats(), r.Stats())
	}
}

func TestOnlyTheNetworksRelaysAreAdmitted(t *testing.T) {
	t.Parallel()
	borrower := identity(network, fleet.RoleRelay, relayID+1)
	borrower.Certificate = identity(network, fleet.RoleRelay, relayID).Certificate
	for name, self := range map[string]*fleet.Identity{
		"another network's relay": identity(fleet.NewSigner([32]byte{9}), fleet.RoleRelay, relayID),
		"an exit":                 identity(network, fleet.RoleExit, 2),
		"a borrowed certificate":  borrower,
	} {
		e := startExit(t, exitID)
		r := startRelay(t, self, exitAt(exitID, e.Addr()))
		testkit.Eventually(t, name+" is refused", func() bool { return e.Stats().Refused > 0 })
		if r.Up(exitID) || e.Stats().Trunks > 0 {
			t.Errorf("%s got a trunk", name)
		}
	}
}

func TestRetiredNodesAreCutOff(t *testing.T) {
	t.Parallel()
	r, p, e := startTapped(t)
	if err := r.SetExits(nil); err != nil || r.send("to a retired exit") {
		t.Fatalf("still up after SetExits(nil), which returned %v", err)
	}
	if err := r.SetExits([]Exit{exitAt(exitID, p.LocalAddr())}); err != nil {
		t.Fatal(err)
	}
	roundTrip(t, r, e)

	e.retired.Store(true)
	testkit.Eventually(t, "the exit cuts the trunk", func() bool { return e.Stats().Trunks == 0 })
	testkit.Eventually(t, "the relay is refused", func() bool { return !r.send("refused") && e.Stats().Refused > 0 })
	if len(e.packets) > 0 {
		t.Error("a retired relay's packet was delivered")
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, record{kindData, 1, []byte("abc")}), record{kind: kindPing}))
	f.Fuzz(func(t *testing.T, b []byte) {
		var again []byte
		for r, rest, ok := cutRecord(b); ok; r, rest, ok = cutRecord(rest) {
			again = appendRecord(again, r)
		}
		if !bytes.HasPrefix(b, again) {
			t.Fatalf("%x was read as %x", b, again)
		}
	})
}

func FuzzHandshake(f *testing.F) {
	relay, exit := identity(network, fleet.RoleRelay, relayID), identity(network, fleet.RoleExit, exitID)
	key := exitAt(exitID, netip.AddrPort{}).Key
	hello := testkit.Must(newOffer(relay, 1, key)).hello
	welcome, _, err := answer(exit, 2, hello)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(hello)
	f.Add(welcome)
	f.Fuzz(func(t *testing.T, b []byte) {
		switch typ, _ := parsePrefix(b); typ {
		case typeHello:
			if welcome, c, err := answer(exit, 2, b); err == nil && (c.peer != relayID || len(welcome) >= len(b)) {
				t.Fatalf("answered %x as relay %d with %d bytes", b, c.peer, len(welcome))
			}
		case typeWelcome:
			if _, err := testkit.Must(newOffer(relay, 1, key)).finish(b); err == nil {
				t.Fatalf("%x finished a fresh handshake", b)
			}
		}
	})
}

func TestShortBatchesDoNotOvertakeLongOnes(t *testing.T) {
	t.Parallel()
	e := startExit(t, exitID)
	r := startRelay(t, identity(network, fleet.RoleRelay, relayID), exitAt(exitID, e.Addr()))
	roundTrip(t, r, e)
	packet := make([]byte, MaxPacket)
	for range 50 {
		var sent carrier.ID
		for _, length := range []int{2 * pump.From, 1, pump.From, 2} {
			b := e.Batch()
			for range length {
				b.Add(Route{relayID, uint32(sent)}, packet)
				sent++
			}
			b.Send()
		}
		for want := range sent {
			if m := testkit.Receive(t, r.messages); m.Carrier != want {
				t.Fatalf("packet %d came in place of %d", m.Carrier, want)
			}
		}
	}
}

// numberer is a Sealer that puts the number in front.
type numberer struct{}

func (numberer) Seal(dst []byte, number uint64, plaintext []byte) []byte {
	return append(binary.BigEndian.AppendUint64(dst, number), plaintext...)
}

func TestPacketsSealedLateKeepTheirPlaceAndBytes(t *testing.T) {
	t.Parallel()
	e := startExit(t, exitID)
	r := startRelay(t, identity(network, fleet.RoleRelay, relayID), exitAt(exitID, e.Addr()))
	roundTrip(t, r, e)
	src := rand.NewChaCha8([32]byte{3})
	rng := rand.New(src)
	const longest = MaxPacket - 8
	for _, length := range []int{1, pump.From - 1, sheetSlots + pump.From, 2 * sheetSlots} {
		var want [][]byte
		b, buf := e.Batch(), make([]byte, longest)
		for i := range length {
			plaintext := [][]byte{buf, b.Buffer()}[rng.IntN(2)][:[]int{0, 40, rng.IntN(longest), longest, longest}[rng.IntN(5)]]
			_, _ = src.Read(plaintext)
			want = append(want, numberer{}.Seal(nil, uint64(i), plaintext))
			b.AddPlain(Route{relayID, uint32(i)}, numberer{}, uint64(i), plaintext)
		}
		b.Send()
		for i, packet := range want {
			if m := testkit.Receive(t, r.messages); m.Carrier != carrier.ID(i) || !bytes.Equal(m.Payload, packet) {
				t.Fatalf("packet %d of %d came as carrier %d's, with %d bytes of %d", i, length, m.Carrier, len(m.Payload), len(packet))
			}
		}
	}
}
