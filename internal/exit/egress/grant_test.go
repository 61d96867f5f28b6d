package egress

import (
	"net/netip"
	"os"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/sockerr"
)

// A quietOwner never serves its flow, so that a test can.
type quietOwner struct{ owner }

func (*quietOwner) Wake() {}

func TestFlowsThatWaitForARecordAreNeitherRefusedNorCharged(t *testing.T) {
	e, to := New(loopback), dest.FromAddrPort(udpAddr(listenUDP(t)))
	stopClock(e)
	var flows []*Flow
	for range 100 {
		flows = append(flows, e.NewFlow(new(quietOwner)))
	}
	for now := session.Time(0); now < 1500*time.Millisecond; now += portRetry {
		for i, f := range flows {
			if f.Send(now, to, nil); f.Refused() {
				t.Fatalf("flow %d was refused after %v", i, now)
			}
		}
	}
	start(t, e, new(keeper))
	openPort(t, e, e.ports.now(), 0, 1).close()
}

func TestAFlowBeyondItsAccountsRateWaits(t *testing.T) {
	e, server := start(t, New(loopback), new(keeper)), listenUDP(t)
	advance := stopClock(e)
	for e.ports.opens.Allow(e.ports.now().Sub(e.ports.began), 0, openGap, openBurst) {
	}
	f := e.NewFlow(new(quietOwner))
	defer f.Close()
	if f.Send(0, dest.FromAddrPort(udpAddr(server)), []byte("first")); f.Refused() || !f.Portless() {
		t.Fatalf("refused: %v; with no port: %v", f.Refused(), f.Portless())
	}
	advance(portRetry)
	f.Serve(portRetry)
	hear(t, server)
}

func TestAFailureToBindIsARefusalOnlyIfItIsAShortage(t *testing.T) {
	for cause, want := range map[error]bool{sockerr.FamilyNotSupported: false, sockerr.AddrNotAvailable: false, sockerr.TooManySockets: true} {
		e := New(loopback)
		e.ports.bind = func(netip.AddrPort) (*udpSocket, error) { return nil, os.NewSyscallError("socket", cause) }
		f := start(t, e, new(keeper)).NewFlow(new(quietOwner))
		if f.Send(0, dest.FromAddrPort(udpAddr(listenUDP(t))), nil); f.Refused() != want {
			t.Errorf("after %q, refused: %v", cause, f.Refused())
		}
	}
}

func TestAFlowInAnOlderProcessWaitsForALoanOfPorts(t *testing.T) {
	e, to := New(loopback), dest.FromAddrPort(udpAddr(listenUDP(t)))
	advance := stopClock(e)
	e.Yield()
	f := e.NewFlow(new(quietOwner))
	if f.Send(0, to, nil); f.Refused() {
		t.Error("it was refused before the head could answer")
	}
	advance(loanPatience)
	if f.Serve(loanPatience); !f.Refused() {
		t.Error("it was not refused, though the head has lent none")
	}
}
