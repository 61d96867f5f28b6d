package egress

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"path/filepath"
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
	testkit.Check(t, e.ports.write(e.cfg.PortFile, sealed))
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

func TestABusyExitStillHasPortsAfterARestart(t *testing.T) {
	testkit.KnownIssue(t, "an exit that has used all its UDP ports within five minutes has none but for DNS for five minutes after a restart or an upgrade")
	e, server := narrow(200, filepath.Join(t.TempDir(), "ports")), listenUDP(t)
	pass, crash := stopClock(e), keep(t, e, new(keeper))
	for account := range fleet.AccountID(200) {
		place(t, e, account, server).Close()
	}
	pass(quietFor)
	if !place(t, rerun(t, e, crash), 1, listenUDP(t)).port.IsValid() {
		t.Error("no port for a flow to a server that is new to them all")
	}
}

func TestAFlowHearsAStrangerAfterAnUpgradeFromAnEarlierRelease(t *testing.T) {
	testkit.KnownIssue(t, "at an exit that has run an earlier release, a UDP flow hears only the addresses and ports that it has sent to, so TFTP fails")
	e := narrow(200, "")
	// Such a record lists the idle ports and no more. Here none was ever used.
	q, serial := &e.ports.queue, binary.BigEndian.AppendUint64(nil, 1)
	plain := testkit.Must(binary.Append(nil, binary.BigEndian, append([]uint16{q.low, q.high}, q.idle...)))
	start(t, e, &keeper{deposit: append(serial, e.ports.key.Seal(nil, nil, plain, serial)...)})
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
	e.BorrowPorts(e.LendPorts()[:1])
	dealing(e, somePeer(e.ports.queue.reserved[len(e.ports.queue.reserved)-1]))
	c := place(t, e, 1, server)
	peer := func(i int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), uint16(wellKnownPorts+i))
	}
	c.between(func() { c.serve = nil })
	m := c.mappings[0]
	const peers = 3 * manyAddressees
	for i := range peers {
		c.noteAddressee(m, peer(i))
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
