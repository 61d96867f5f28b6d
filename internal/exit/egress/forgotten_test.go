package egress

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// rerun stops an exit once it has recorded its ports, and starts it again.
func rerun(t *testing.T, e *Egress, crash func()) *Egress {
	sealed := e.ports.beginRecord(e.ports.now()).seal(e.ports.key)
	crash()
	testkit.Check(t, e.ports.file.write(e.cfg.PortFile, sealed))
	return start(t, narrow(200, e.cfg.PortFile), &keeper{away: true})
}

func TestAForgottenPeerReachesNoFlowThatHasNotSentToIt(t *testing.T) {
	for _, cause := range []string{"a crowd of peers", "a restart", "a loan"} {
		t.Run(cause, func(t *testing.T) {
			e, former, server := narrow(200, filepath.Join(t.TempDir(), "ports")), listenUDP(t), listenUDP(t)
			pass, crash := stopClock(e), keep(t, e, new(keeper))
			first := place(t, e, 1, former)
			if cause == "a crowd of peers" {
				first.between(func() {
					for i := range uint16(200) {
						first.mappings[0].sending(somePeer(2000+i), dest.FromAddrPort(somePeer(2000+i)))
					}
				})
			}
			first.Close()
			pass(time.Hour)
			switch cause {
			case "a restart":
				e = rerun(t, e, crash)
			case "a loan":
				e = start(t, narrow(200, ""), new(keeper))
				e.Yield()
				e.BorrowPorts([]uint16{first.port.Port()})
			}
			dealing(e, first.port)
			c := place(t, e, 2, server)
			if c.port != first.port {
				t.Fatalf("the flow got port %v, want %v", c.port, first.port)
			}
			stray(former, c.port)
			c.expect(t, server)

			// Of two peers in a call, either may be the first to send.
			caller := listenUDP(t)
			stray(caller, c.port)
			c.expect(t, server)
			if c.Send(dest.FromAddrPort(udpAddr(caller)), nil); hear(t, caller) != c.port {
				t.Fatal("the flow showed a second port")
			}
			c.expect(t, caller)
		})
	}
}

func TestARestartKeepsWhichPortsAreUnusedAndWhichRest(t *testing.T) {
	e, server := narrow(200, filepath.Join(t.TempDir(), "ports")), listenUDP(t)
	pass, crash := stopClock(e), keep(t, e, new(keeper))
	first := place(t, e, 1, server)
	first.Close()
	pass(quietFor)
	e = rerun(t, e, crash)
	place(t, e, 2, server).expect(t, listenUDP(t))
	pass = stopClock(e)
	if dealing(e, first.port); place(t, e, 3, server).port.IsValid() {
		t.Fatal("a flow got a port that its peer may still send to")
	}
	if pass(restFor); place(t, e, 4, server).port != first.port {
		t.Error("no port after the rest")
	}
}

// useAllPorts has each port used once, for the servers in turn, and returns which server each had.
func useAllPorts(t *testing.T, e *Egress, servers ...*net.UDPConn) map[netip.AddrPort]*net.UDPConn {
	pass, had := stopClock(e), map[netip.AddrPort]*net.UDPConn{}
	for i := range 200 {
		c := place(t, e, fleet.AccountID(i), servers[i%len(servers)])
		had[c.port] = servers[i%len(servers)]
		c.Close()
	}
	pass(quietFor)
	return had
}

// serversOfAllClasses returns one of each.
func serversOfAllClasses(t *testing.T) (servers []*net.UDPConn) {
	for seen := classes(0); seen != allClasses; {
		if s := listenUDP(t); seen&classOf(udpAddr(s)) == 0 {
			servers, seen = append(servers, s), seen|classOf(udpAddr(s))
		}
	}
	return servers
}

func TestABusyExitStillHasPortsAfterARestartOrAnUpgrade(t *testing.T) {
	for _, who := range []string{"the next run", "an older process"} {
		t.Run(who, func(t *testing.T) {
			e, servers := narrow(200, filepath.Join(t.TempDir(), "ports")), serversOfAllClasses(t)
			crash := keep(t, e, new(keeper))
			had := useAllPorts(t, e, servers...)
			e = rerun(t, e, crash)
			if head := e; who == "an older process" {
				e = narrow(200, "")
				t.Cleanup(e.Close)
				e.Yield()
				for range 4 {
					awaitPorts(t, head)
					loan, rests := head.LendPorts()
					e.RestPorts(rests)
					e.BorrowPorts(loan)
				}
			}
			for i, server := range slices.Concat(servers, serversOfAllClasses(t), servers) {
				if port := place(t, e, fleet.AccountID(i), server).port; !port.IsValid() {
					t.Fatalf("flow %d got no port", i)
				} else if had[port] == server {
					t.Fatalf("flow %d got a port that its peer may still send to", i)
				}
			}
		})
	}
}

// The ports go round many times, each time in less than restFor.
func TestABusyOlderProcessLeavesTheHeadItsPorts(t *testing.T) {
	testkit.Slow(t)
	head, older, servers := narrow(200, ""), narrow(200, ""), serversOfAllClasses(t)
	passHead, passOlder := stopClock(head), stopClock(older)
	start(t, head, new(keeper))
	t.Cleanup(older.Close)
	older.Yield()
	type pair struct {
		port   netip.AddrPort
		server *net.UDPConn
	}
	const step = 5 * time.Second
	last, flows := map[pair]time.Duration{}, 0
	for now := time.Duration(0); now < time.Hour; now += step {
		head.TakeBackPorts(older.ReturnPorts())
		head.Inherit(older.Unsettled())
		if awaitPorts(t, head); older.WantsPorts() {
			loan, rests := head.LendPorts()
			older.RestPorts(rests)
			older.BorrowPorts(loan)
		}
		for _, e := range []*Egress{older, older, older, head} {
			server := servers[flows%len(servers)]
			flows++
			c := place(t, e, fleet.AccountID(flows), server)
			if at, ok := last[pair{c.port, server}]; ok && now-at < restFor {
				t.Fatalf("after %v, a port went back to its peer in %v", now, now-at)
			} else if !c.port.IsValid() && e == head {
				t.Fatalf("after %v, the head has no port", now)
			} else if c.port.IsValid() {
				last[pair{c.port, server}] = now
			}
			c.Close()
		}
		passHead(step)
		passOlder(step)
		flows++ // so that each has every server
	}
}

func TestPortsThatRestFromEverybodyHoldUpNoOthers(t *testing.T) {
	e, rests := narrow(400, ""), Rests{}
	for _, p := range e.ports.queue.idle[:300] {
		rests[p] = [2]toldRest{{allClasses, restFor}}
	}
	e.RestPorts(rests)
	if !place(t, start(t, e, new(keeper)), 1, listenUDP(t)).port.IsValid() {
		t.Error("no port, though a quarter are new")
	}
}

// One server has a new flow every 3 s, so that most of the ports rest from it at any time.
func TestAPopularServerKeepsItsRateThroughARestart(t *testing.T) {
	e, server := narrow(200, filepath.Join(t.TempDir(), "ports")), listenUDP(t)
	pass, crash := stopClock(e), keep(t, e, new(keeper))
	const step = 3 * time.Second
	last, refused := map[netip.AddrPort]time.Duration{}, 0
	for now := time.Duration(0); now < 2*restFor; now += step {
		if now == restFor {
			e = rerun(t, e, crash)
			pass = stopClock(e)
		}
		c := place(t, e, fleet.AccountID(now/step), server)
		if at, ok := last[c.port]; ok && now-at < restFor {
			t.Fatalf("after %v, a port went back to its peer in %v", now, now-at)
		} else if c.port.IsValid() {
			last[c.port] = now
		} else {
			refused++
		}
		c.Close()
		pass(step)
	}
	if refused > 0 {
		t.Errorf("%d flows got no port", refused)
	}
}

func TestARestartShortensNoRest(t *testing.T) {
	peer := somePeer(9)
	for waited := time.Duration(0); waited < restFor; waited += 7 * time.Second {
		e, next := narrow(200, ""), narrow(200, "")
		stopClock(next)
		now, port := next.ports.now(), e.ports.queue.idle[199]
		var h history
		h.add(now.Add(-waited-time.Minute), setOf(somePeer(10)))
		h.add(now.Add(-waited), setOf(peer))
		e.ports.past[port] = h
		next.RecallPorts(e.ports.beginRecord(now).seal(e.ports.key))
		next.ports.resume(0)
		allows := func(after time.Duration) bool {
			return new(next.ports.past[port].at(now.Add(after))).allows(peer, setOf(peer))
		}
		if left := restFor - waited; allows(left-time.Millisecond) || !allows(left+30*time.Second) {
			t.Errorf("with %v left, the port rests until %v", left, next.ports.past[port].resting[0].until.Sub(now))
		}
		// A keeper that was silent at the start brings its record when the port may have a later rest.
		h = history{}
		h.add(now, setOf(peer))
		next.ports.past[port] = h
		if next.ports.inheritPastLocked(next.ports.recalled); allows(restFor - time.Millisecond) {
			t.Errorf("a record with %v left has cut a later rest short", restFor-waited)
		}
	}
}

func TestAServerThatHadEveryPortShutsOutNoOtherAfterARestart(t *testing.T) {
	testkit.KnownIssue(t, `no port for a flow to a server that is new`, "if one server has had most of an exit's UDP ports within five minutes, it and an eighth of all others can get none for five minutes after a restart or an upgrade")
	e := narrow(200, filepath.Join(t.TempDir(), "ports"))
	crash := keep(t, e, new(keeper))
	useAllPorts(t, e, listenUDP(t))
	e = rerun(t, e, crash)
	refused := 0
	for _, server := range serversOfAllClasses(t) {
		if !place(t, e, 1, server).port.IsValid() {
			refused++
		}
	}
	if refused > 1 {
		t.Fatalf("%d classes of servers are shut out", refused)
	}
	if refused == 1 {
		t.Error("no port for a flow to a server that is new to them all")
	}
}

// afterAnEarlierRelease starts from a record that lists the idle ports and no more, and returns that list.
func afterAnEarlierRelease(t *testing.T) (e *Egress, idle []uint16) {
	e = narrow(200, "")
	q, serial := &e.ports.queue, binary.BigEndian.AppendUint64(nil, 1)
	idle = slices.Clone(q.idle)
	plain := testkit.Must(binary.Append(nil, binary.BigEndian, append([]uint16{q.low, q.high}, idle...)))
	return start(t, e, &keeper{backup: append(serial, e.ports.key.Seal(nil, nil, plain, serial)...)}), idle
}

func TestThePortsThatAnEarlierReleaseUsedLastRest(t *testing.T) {
	e, idle := afterAnEarlierRelease(t)
	server, served := listenUDP(t), 0
	for account := range fleet.AccountID(200) {
		if port := place(t, e, account, server).port; slices.Contains(idle[50:], port.Port()) {
			t.Fatalf("flow %d got a port that its peer may still send to", account)
		} else if port.IsValid() {
			served++
		}
	}
	if served != 50 {
		t.Errorf("%d flows got a port", served)
	}
}

func TestAFlowHearsAStrangerAfterAnUpgradeFromAnEarlierRelease(t *testing.T) {
	testkit.KnownLimit(t, `heard only the server`, "at an exit that has run an earlier release, a UDP flow hears only the addresses and ports that it has sent to, so TFTP fails")
	e, _ := afterAnEarlierRelease(t) // which used no port
	server, stranger := listenUDP(t), listenUDP(t)
	c := place(t, e, 1, server)
	stray(stranger, c.port)
	stray(server, c.port)
	if first := <-c.replies; !bytes.HasPrefix(first, dest.FromAddrPort(udpAddr(stranger)).Append(nil)) {
		t.Error("the flow heard only the server")
	}
}

func TestAFlowOnAForgetfulPortHearsThousandsOfItsPeersAndNoOther(t *testing.T) {
	e, server := start(t, narrow(200, ""), new(keeper)), listenUDP(t)
	loan, _ := e.LendPorts()
	e.BorrowPorts(loan[:1])
	dealing(e, somePeer(e.ports.queue.reserved[len(e.ports.queue.reserved)-1]))
	c := place(t, e, 1, server)
	peer := func(i int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), uint16(wellKnownPorts+i))
	}
	c.between(func() { c.serve = nil })
	m := c.mappings[0]
	const peers = 3 * manyAddressees
	for i := range peers {
		c.noteAddressee(m, addressee{peer: peer(i)})
		m.source(peer(0)) // one that goes on sending
	}
	for i := peers - manyAddressees/2; i < 2*peers; i++ {
		if _, heard := m.source(peer(i)); heard != (i < peers) {
			t.Fatalf("peer %d of %d: heard is %v", i, peers, heard)
		}
	}
	if _, heard := m.source(peer(0)); !heard {
		t.Error("a peer that went on sending was forgotten")
	}
	if c.Close(); c.sockets.Load() != 0 {
		t.Error("the flow is still charged")
	}
}
