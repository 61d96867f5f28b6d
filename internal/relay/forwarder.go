package relay

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/trunk"
)

// A page of exits is far longer than its query, so each carrier is rationed.
// The burst is enough to page through a large fleet on a lossy link.
const (
	pagesPerSecond = 10
	pageBurst      = 50
)

// tick is how long a busy relay lets packets gather before it reads them. A fetch waits for about
// two. Twice this saves 13 to 16% of the CPU, and adds 4 ms to a fetch. See journal/what-a-server-can-still-save.md.
const tick = 2 * time.Millisecond

// crowd is how many carriers no longer fit the processor's caches.
const crowd = 256

// A forwarder joins the relay's carriers to its trunks. It has no queue and no
// goroutine: whichever goroutine read a batch sends it on.
type forwarder struct {
	loop     *loop.Loop
	trunks   *trunk.Dialer
	evidence *evidence
	crowded  func() // as in Config
	// server is nil until the carriers' listener, which needs the forwarder
	// first, has been made. Nothing is sent to carriers before then.
	server atomic.Pointer[carrier.Server]
	exits  atomic.Pointer[[]fleet.Exit] // in order of id

	up, down flow
	accepted [carrier.NumKinds]atomic.Uint64
	noExit   atomic.Uint64 // packets for an exit with no live trunk
	// reached says that a client has come to the relay's own address, and atEntrances counts the carriers at its others.
	reached     atomic.Bool
	atEntrances atomic.Int64

	mu       sync.Mutex
	carriers map[carrier.ID]*tenant
}

// A flow counts the Data messages of one direction.
type flow struct{ packets, bytes atomic.Uint64 }

func (f *flow) count(batch []carrier.Envelope) {
	var packets, bytes uint64
	for i := range batch {
		if batch[i].Type == carrier.Data {
			packets++
			bytes += uint64(len(batch[i].Payload))
		}
	}
	f.packets.Add(packets)
	f.bytes.Add(bytes)
}

// A tenant is all that the forwarder knows of a carrier.
type tenant struct {
	// exits are the last that it named, newest first, and are told when it
	// ends. Zero is no exit's id.
	exits [4]fleet.NodeID
	pages *rate.Limiter // nil until it first asks
	at    *entrance     // nil for the relay's own address
}

func (t *tenant) named(exit fleet.NodeID) {
	if !slices.Contains(t.exits[:], exit) {
		copy(t.exits[1:], t.exits[:])
		t.exits[0] = exit
	}
}

// setExits makes exits the only ones that carriers can reach and learn of. A relay that has withdrawn reaches none.
func (f *forwarder) setExits(exits []fleet.Exit, withdrawn bool) error {
	exits = slices.SortedFunc(slices.Values(exits), func(a, b fleet.Exit) int { return int(a.ID) - int(b.ID) })
	f.exits.Store(&exits)
	if withdrawn {
		exits = nil
	}
	targets := make([]trunk.Exit, len(exits))
	for i, e := range exits {
		targets[i] = trunk.Exit{ID: e.ID, Addr: e.Addr, Key: e.Key}
	}
	return f.trunks.SetExits(targets)
}

// Accepted implements carrier.ServerHandler.
func (f *forwarder) Accepted(id carrier.ID) {
	f.reached.Store(true)
	f.evidence.with(func(t *advice.Tally) { t.Accepted(id) })
	if server := f.server.Load(); !f.admit(id, nil) && server != nil {
		go (*server).Disconnect(id)
	}
}

// admit takes on a carrier, unless one at another address has its number.
func (f *forwarder) admit(id carrier.ID, at *entrance) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t := f.carriers[id]; t != nil {
		return t.at == at // an older process may tell of a carrier, and then hand it over
	}
	f.carriers[id] = (&tenant{at: at})
	if at != nil {
		f.atEntrances.Add(1)
	}
	f.accepted[id.Kind()].Add(1)
	if len(f.carriers) == crowd && f.crowded != nil {
		f.crowded()
	}
	return true
}

// Ended implements carrier.ServerHandler.
func (f *forwarder) Ended(id carrier.ID) {
	f.evidence.with(func(t *advice.Tally) { t.Ended(id) })
	f.release(id, nil)
}

func (f *forwarder) release(id carrier.ID, at *entrance) {
	f.mu.Lock()
	t := f.carriers[id]
	if t == nil || t.at != at {
		f.mu.Unlock()
		return
	}
	delete(f.carriers, id)
	if at != nil {
		f.atEntrances.Add(-1)
	}
	f.mu.Unlock()
	for _, exit := range t.exits {
		f.trunks.Closed(exit, id)
	}
}

// Received implements carrier.ServerHandler.
func (f *forwarder) Received(batch []carrier.Envelope) {
	if server := f.server.Load(); server != nil && !f.passReport(batch) {
		f.evidence.with(func(t *advice.Tally) { count(t, batch, t.Received) })
		f.receive(*server, batch)
	}
}

// receive forwards or answers what came to one of the relay's addresses.
func (f *forwarder) receive(server carrier.Server, batch []carrier.Envelope) {
	f.noteExits(batch)
	f.up.count(batch)
	f.saw(batch)

	out := replyPool.Get().(*replies)
	f.trunks.Forward(batch, func(e *carrier.Envelope) {
		f.noExit.Add(1)
		out.noExit(e)
	})
	for i := range batch {
		switch e := &batch[i]; e.Type {
		case carrier.Ping:
			if source, ok := server.RemoteAddr(e.Carrier); ok {
				out.pong(e, source)
			}
			f.relocate(server, e.Carrier)
		case carrier.ExitsQuery:
			if !f.allowPage(e.Carrier) {
				continue
			}
			if page := fleet.AnswerExitsQuery(e.Payload, *f.exits.Load()); page != nil {
				out.add(e, carrier.Exits, page)
			}
		}
	}
	if len(out.batch) > 0 {
		server.Send(out.batch)
	}
	out.release()
}

// saw tells the loop whom it serves. Packets of tls carriers come on goroutines of
// their own, but their replies do not.
func (f *forwarder) saw(batch []carrier.Envelope) {
	for i := range batch {
		if i == 0 || batch[i].Carrier != batch[i-1].Carrier {
			f.loop.Saw(uint32(batch[i].Carrier))
		}
	}
}

func (f *forwarder) noteExits(batch []carrier.Envelope) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var last *carrier.Envelope
	for i := range batch {
		e := &batch[i]
		if e.Type != carrier.Data || last != nil && last.Carrier == e.Carrier && last.Exit == e.Exit {
			continue
		}
		if t := f.carriers[e.Carrier]; t != nil {
			t.named(e.Exit)
		}
		last = e
	}
}

// warn tells the carriers that have used an exit that its trunk has died. An idle client would
// otherwise learn that only from its next request, which could then go to no other exit.
func (f *forwarder) warn(exit fleet.NodeID) {
	var notices []carrier.Envelope
	f.mu.Lock()
	for id, t := range f.carriers {
		if slices.Contains(t.exits[:], exit) {
			notices = append(notices, carrier.Envelope{Carrier: id, Message: carrier.Message{Type: carrier.NoExit, Exit: exit}})
		}
	}
	f.mu.Unlock()
	f.send(notices)
}

func (f *forwarder) allowPage(id carrier.ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.carriers[id]
	if t == nil {
		return false
	}
	if t.pages == nil {
		t.pages = rate.NewLimiter(pagesPerSecond, pageBurst)
	}
	return t.pages.Allow()
}

// send passes a batch to its carriers.
func (f *forwarder) send(batch []carrier.Envelope) {
	server := f.server.Load()
	if server == nil {
		return
	}
	f.down.count(batch)
	f.saw(batch)
	for len(batch) > 0 {
		at, n := f.entranceOf(batch...)
		if at != nil {
			at.send(batch[:n])
		} else {
			f.evidence.with(func(t *advice.Tally) { count(t, batch[:n], t.Sent) })
			(*server).Send(batch[:n])
		}
		batch = batch[n:]
	}
}

// open returns the carriers that have not ended.
func (f *forwarder) open() []carrier.ID {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.carriers))
}
