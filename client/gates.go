package client

import (
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/sys/uptime"
)

// closedGates stands in for the state folder of Clients that have none, so that
// a program cannot pass the dial limit by closing one and making another.
var closedGates gateShelf

type gateShelf struct{ gates sync.Map } // *savedGate by subscriber

type subscriber struct {
	invite string // as its String spells it
	addr   netip.Addr
}

type savedGate struct {
	count dial.Count
	at    time.Duration // by uptime.Now
}

// save keeps a count for as long as it matters.
func (s *gateShelf) save(key subscriber, count dial.Count) {
	saved := &savedGate{count, uptime.Now()}
	s.gates.Store(key, saved)
	time.AfterFunc(dial.Window, func() { s.gates.CompareAndDelete(key, saved) })
}

// restore reads the clock last, as dial.Folder.LoadGate does.
func (s *gateShelf) restore(key subscriber, clock func() pilot.Time) dial.Gate {
	found, _ := s.gates.Load(key)
	if saved, ok := found.(*savedGate); ok {
		elapsed := uptime.Since(saved.at)
		return saved.count.Restore(clock(), elapsed)
	}
	return dial.Gate{}
}

// reader is for a clock that nothing else uses yet.
func reader(clock *uptime.Clock) func() pilot.Time {
	return func() pilot.Time {
		now, _ := clock.Read()
		return now
	}
}
