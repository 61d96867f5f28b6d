package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

// A crowd is ten other exits, of which the first so many are open.
type crowd uint16

func (crowd) Peers() (peers []standby.Peer) {
	for id := range uint16(10) {
		peers = append(peers, standby.Peer{ID: id})
	}
	return peers
}

func (c crowd) Neighbour(id uint16) (mesh.Neighbour, bool) {
	return mesh.Neighbour{ID: id, Status: mesh.Status{Open: id < uint16(c), Sessions: 5000, Capacity: 10_000}}, true
}

var newcomer = Request{Intent: join.Start, New: true}

// ask makes a request a thousand times in a second. It counts the refusals, and those of them that say that the exit is full.
func ask(l Load, peers crowd, r Request) (refused, full int) {
	g := Gate{Random: rand.New(rand.NewPCG(1, 2))}
	l.Capacity = 10_000
	for ms := range 1000 {
		if w, no := g.Refuse(time.Hour+time.Duration(ms)*time.Millisecond, l, peers, r); no {
			if refused++; w.Overloaded {
				full++
			}
		}
	}
	return refused, full
}

func TestStrainedExitsDoNotFloodTheFewThatAreOpen(t *testing.T) {
	for open := 1; open <= 10; open++ {
		refused, full := ask(Load{Strained: true}, crowd(open), newcomer)
		// Every exit that is not open does the same with those for which it has room.
		sentOn := refused - full
		if extra := sentOn * (11 - open) / open; extra > 1000 || open == 10 && sentOn < 500 {
			t.Errorf("with %d open, %d of 1000 were sent on, and each open exit gets %d beside its own 1000", open, sentOn, extra)
		}
	}
}

func TestAFleetThatIsShortOfCPUStopsAdmitting(t *testing.T) {
	for _, c := range []struct {
		load        Load
		least, most int
	}{
		{Load{Sessions: 5000}, 1000, 1000},
		{Load{Sessions: 5000, Strained: true}, 100, 201},
		{Load{Sessions: 5000, Faltered: true}, 100, 201},
		{Load{Sessions: 100, Faltered: true}, 1000, 1000},
		{Load{Sessions: 1, Strained: true}, 5, 11},
		{Load{Sessions: 5000, Strained: true, Saturated: true}, 0, 0},
	} {
		if refused, full := ask(c.load, 0, newcomer); 1000-refused < c.least || 1000-refused > c.most || full != refused {
			t.Errorf("%+v refused %d of 1000, and told %d that it was full", c.load, refused, full)
		}
	}
}

func TestAnExitThatAdmitsNobodyStillTakesOver(t *testing.T) {
	full := Load{Sessions: 10_000, Pressure: SomeSockets, Strained: true, Saturated: true}
	if refused, _ := ask(full, 0, Request{Intent: join.Takeover}); refused > 0 {
		t.Errorf("%d takeovers were refused", refused)
	}
}

func TestACrowdThatIsTurnedAwayReturnsAtAnAffordableRate(t *testing.T) {
	g := Gate{Random: rand.New(rand.NewPCG(1, 2)), Cores: 2}
	for i := range time.Duration(10_000) {
		if w, _ := g.Refuse(time.Hour, Load{}, crowd(0), newcomer); w.Wait != min((i+1)*returnGap/2, join.LongestWait) {
			t.Fatalf("client %d is to return in %v", i, w.Wait)
		}
	}
}

func TestACrowdThatWaitsToTakeOverReturnsAtAnAffordableRate(t *testing.T) {
	g := Gate{Random: rand.New(rand.NewPCG(1, 2)), Cores: 2}
	full := Load{Pressure: Takeovers, Capacity: 1000, Passing: MostPassing(1000)}
	for i := range time.Duration(10_000) {
		w, refused := g.Refuse(time.Hour, full, crowd(0), Request{Intent: join.Takeover})
		if !refused || w.Wait < min((i+1)*returnGap/2, longestDelay) || w.Wait > longestDelay {
			t.Fatalf("client %d is to return in %v", i, w.Wait)
		}
	}
}
