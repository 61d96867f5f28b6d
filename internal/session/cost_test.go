package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/session/budget"
)

// A bare link joins two cores at 20 Mbit/s and 100 ms, and allocates nothing itself.
type bareLink struct {
	now     Time
	ends    [2]*Session // by Role
	flights [2]ring.Queue[flight]
	free    [2]Time
	loss    float64
	random  *rand.Rand
	packets int
	buffer  [64 << 10]byte

	stream  *Stream // the exit's
	backlog int     // to write to it
}

type flight struct {
	Packet
	at    Time
	bytes [MaxPacket]byte
}

func newBareLink(loss float64) *bareLink {
	l := &bareLink{loss: loss, random: rand.New(rand.NewPCG(1, 1))}
	for role := range l.ends {
		l.ends[role] = New(0, Config{Role: Role(role), Pool: budget.NewPool(64 << 20), FirstStream: 1})
		for id := range PathID(4) {
			l.ends[role].AddPath(0, id, Unordered, 0, true)
		}
	}
	l.ends[Client].Open(0, nil)
	l.run(time.Second)
	return l
}

func (l *bareLink) run(d time.Duration) {
	for end := l.now + d; l.now < end; {
		next := end
		for role, s := range l.ends {
			l.turn(Role(role))
			next = min(next, s.NextTimeout())
		}
		for i := range l.flights {
			if q := &l.flights[i]; q.Len() > 0 {
				next = min(next, q.At(0).at)
			}
		}
		l.now = max(next, l.now+500*time.Microsecond)
	}
}

func (l *bareLink) turn(role Role) {
	s, in := l.ends[role], &l.flights[Client+Exit-role]
	if l.now >= s.NextTimeout() {
		s.HandleTimeout(l.now)
	}
	for ; in.Len() > 0 && in.At(0).at <= l.now; in.Pop() {
		f := in.At(0)
		if err := s.HandlePacket(l.now, f.Path, f.Number, f.bytes[:f.Len]); err != nil {
			panic(err)
		}
	}
	for e, ok := s.PollEvent(); ok; e, ok = s.PollEvent() {
		if e.Kind == StreamOpened {
			l.stream = e.Stream
		}
		for e.Kind == StreamReadable && e.Stream.Readable() > 0 {
			_, _ = e.Stream.Read(l.now, l.buffer[:])
		}
	}
	for role == Exit && l.backlog > 0 && l.stream.Room() >= 16<<10 {
		n, _ := l.stream.Write(l.now, l.buffer[:min(l.backlog, len(l.buffer))])
		l.backlog -= n
	}
	for p, ok := s.PollPacket(l.now, l.buffer[:]); ok; p, ok = s.PollPacket(l.now, l.buffer[:]) {
		l.packets++
		l.free[role] = max(l.free[role], l.now) + time.Duration(p.Len+overhead)*400
		if l.random.Float64() >= l.loss {
			l.flights[role].Push(flight{p, l.free[role] + 50*time.Millisecond, [MaxPacket]byte(l.buffer[:])})
		}
	}
}

// poolAllocs is allowed for each packet beside its job's own.
var poolAllocs float64

// Each job is a second of traffic.
var costJobs = []struct {
	name   string
	loss   float64
	allocs float64 // the most for each packet, at both ends together
	second func(*bareLink)
}{
	{"download/clean", 0, 0.02, (*bareLink).download},
	{"download/lossy", 0.3, 0.1, (*bareLink).download},
	{"video/lossy", 0.3, 0.6, func(l *bareLink) {
		l.backlog += 500_000
		l.run(time.Second)
	}},
	{"call/lossy", 0.3, 3, func(l *bareLink) {
		for i := range 100 {
			_ = l.ends[i%2].SendDatagram(l.now, 1, l.buffer[:167])
			l.run(10 * time.Millisecond)
		}
	}},
}

func (l *bareLink) download() {
	l.backlog = 1 << 30
	l.run(time.Second)
}

func warmLink(loss float64, second func(*bareLink)) *bareLink {
	l := newBareLink(loss)
	for range 5 {
		second(l)
	}
	l.packets = 0
	return l
}

func TestPacketsAllocateLittle(t *testing.T) {
	for _, job := range costJobs {
		const runs = 10
		l := warmLink(job.loss, job.second)
		allocs := testing.AllocsPerRun(runs, func() { job.second(l) }) * (runs + 1) / float64(l.packets)
		if l.packets < 100*runs || allocs > job.allocs+poolAllocs {
			t.Errorf("%s: %.2f allocations for each of %d packets", job.name, allocs, l.packets)
		}
	}
}

func BenchmarkPacket(b *testing.B) {
	for _, job := range costJobs {
		b.Run(job.name, func(b *testing.B) {
			l := warmLink(job.loss, job.second)
			for b.Loop() {
				job.second(l)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(l.packets), "ns/packet")
			b.ReportMetric(float64(l.packets)/float64(b.N), "packets/op")
		})
	}
}
