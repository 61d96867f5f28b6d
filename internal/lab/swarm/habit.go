package swarm

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/traffic"
)

// Traffic says how busy the sessions are. Zero turns each part off.
type Traffic struct {
	// Scale is how often pages, videos, calls and transfers begin. At 1, five
	// thousand sessions move about 1 Gbit/s. Each keeps its real size and rate.
	Scale float64
	// FetchGap is the mean time between the fetches of one who browses.
	FetchGap time.Duration
	// ChatGap is the mean time between small messages, on a stream that every
	// session holds open.
	ChatGap time.Duration
	// Visit is the mean time for which a session stays. Another then comes.
	Visit time.Duration
	// FirstFetch has each session begin with a fetch, which shows what a newcomer waits. It is off
	// because it makes the arrival busier than the design's traffic. Turn it on to judge how
	// clients find their way through a censor: see journal/testing-the-lab.md.
	FirstFetch bool
}

// The shares of sessions with each habit. The other 70% only chat.
const browsing, watching, calling, moving = 0.15, 0.08, 0.04, 0.03

const (
	// bout is how long a video or call lasts, and at scale 1 the mean time
	// between the starts of anything.
	bout         = 20 * time.Second
	videoRate    = 2_000_000
	transferSize = 1_500_000
	// maxWeight is how much busier than the mean the busiest users are.
	maxWeight = 8
	// A watcher's weight stops sooner, and its videos begin evenly, so that at the
	// design's traffic five play at most. Seven need more than a lossy link carries.
	maxWatching = 4
	// watchingScale gives what that takes from the busiest to all. Weights that stop at w have a mean of 1-1/4w.
	watchingScale = (1 - 0.25/maxWeight) / (1 - 0.25/maxWatching)
)

// startHabits starts whatever the visitor does until ctx ends. Errors are
// dropped, as the stats have them.
func (v *visit) startHabits(ctx context.Context) {
	p, rng := v.worker.plan, rand.New(rand.NewPCG(v.seed, 0))
	vanish, fewSpared := p.find(Vanish)
	if v.cutOffBy(vanish) {
		v.tasks.Go(func() { v.downloadThrough(ctx, vanish) })
		return
	}
	if s, ok := p.find(Hog); ok && v.hogs() {
		v.tasks.Go(func() { v.hog(ctx, s) })
		return
	}
	if gap := p.Traffic.ChatGap; gap > 0 {
		u, seed := v.anyUser(rng), rng.Uint64()
		v.tasks.Go(func() { u.Chat(ctx, gap, seed) })
	}

	// A user of rank r is busy in proportion to 1/√r: Zipf's law, with a mean of 1.
	weight := min(0.5/math.Sqrt(1-rng.Float64()), maxWeight)
	rate := p.topScale() * weight / bout.Seconds()
	habit := rng.Float64()
	// Where few sessions are spared they all fetch, or there would be no 99th percentile.
	if gap := p.Traffic.FetchGap; gap > 0 && (habit < browsing || fewSpared) {
		v.repeat(ctx, rng, weight/gap.Seconds(), func(u *load.User, _ uint64) { _ = u.Fetch(ctx) })
	}
	switch {
	case habit < browsing:
		v.repeat(ctx, rng, rate, v.scaled(func(u *load.User, seed uint64) { _ = u.Page(ctx, load.SmallLayout, seed) }))
	case habit < browsing+watching:
		rate *= min(weight, maxWatching) / weight * watchingScale
		v.repeatAt(ctx, rng, rate, evenGaps(), v.scaled(func(u *load.User, _ uint64) {
			// It ends between two segments, so that none is cut short.
			clip, cancel := context.WithTimeout(ctx, bout-time.Second)
			defer cancel()
			u.Video(clip, videoRate)
		}))
	case habit < browsing+watching+calling:
		v.repeat(ctx, rng, rate, v.scaled(func(*load.User, uint64) { v.call(ctx) }))
	case habit < browsing+watching+calling+moving:
		v.repeat(ctx, rng, rate, v.scaled(func(u *load.User, seed uint64) {
			if seed%4 == 0 {
				_ = u.Upload(ctx, transferSize)
			} else {
				_ = u.Download(ctx, transferSize)
			}
		}))
	}
}

// topScale returns the scale of traffic at the busiest exits.
func (p *Plan) topScale() float64 {
	if p.HotExits > 0 {
		return p.HotScale
	}
	return p.Traffic.Scale
}

// scaled thins out what is drawn at the top scale, unless the session is at a hot exit when it is due.
func (v *visit) scaled(do func(*load.User, uint64)) func(*load.User, uint64) {
	p := v.worker.plan
	return func(u *load.User, seed uint64) {
		if draw := float64(seed>>11) / (1 << 53); draw < p.Traffic.Scale/p.topScale() || p.isHot(v.client.Status().Exit) {
			do(u, seed)
		}
	}
}

// anyUser picks a destination by Zipf's law.
func (v *visit) anyUser(rng *rand.Rand) *load.User {
	origins := v.worker.plan.Origins
	return v.user(origins[rand.NewZipf(rng, 1.1, 1, uint64(len(origins)-1)).Uint64()])
}

// repeat starts do at random times, whether or not the last has finished.
func (v *visit) repeat(ctx context.Context, seeds *rand.Rand, perSecond float64, do func(u *load.User, seed uint64)) {
	v.repeatAt(ctx, seeds, perSecond, (*rand.Rand).ExpFloat64, do)
}

// evenGaps returns gaps of 1, after a first that is a random part of that.
func evenGaps() func(*rand.Rand) float64 {
	begun := false
	return func(rng *rand.Rand) float64 {
		if begun {
			return 1
		}
		begun = true
		return rng.Float64()
	}
}

// repeatAt is repeat with gaps of the caller's, whose mean is 1.
func (v *visit) repeatAt(ctx context.Context, seeds *rand.Rand, perSecond float64, gap func(*rand.Rand) float64, do func(u *load.User, seed uint64)) {
	if perSecond == 0 {
		return
	}
	rng := rand.New(rand.NewPCG(seeds.Uint64(), 0))
	v.tasks.Go(func() {
		for due := v.stay.from.Seconds(); ; {
			due += gap(rng) / perSecond
			if due >= v.stay.to.Seconds() || !v.worker.clock.sleepUntil(ctx, time.Duration(due*float64(time.Second))) {
				return
			}
			u, seed := v.anyUser(rng), rng.Uint64()
			v.tasks.Go(func() { do(u, seed) })
		}
	})
}

const (
	// A download that is to vanish begins this long before.
	surge = 2 * time.Second
	// Once it is back, it reads this much more and gives up. That is more than
	// waits in a socket at the exit, so the origin must have moved again too.
	afterResume = 256 << 10
)

// downloadThrough downloads from an origin that never stops, across a blackout.
func (v *visit) downloadThrough(ctx context.Context, s Step) {
	c := v.worker.clock
	if !c.sleepUntil(ctx, v.cutAt(s)-surge) {
		return
	}
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	u := v.user(v.worker.plan.Origins[0])
	dial := u.Dial
	u.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return &rationed{Conn: conn.(*client.Conn), from: c.date(v.cutAt(s) + s.For), left: afterResume, spent: enough}, nil
	}
	_ = u.Download(ctx, load.Endless-1) // an Endless one would start again
}

// A rationed stream says when it has read enough since some time.
type rationed struct {
	*client.Conn
	from  time.Time
	left  int
	spent func()
}

func (r *rationed) Read(b []byte) (int, error) {
	n, err := r.Conn.Read(b)
	if time.Now().After(r.from) {
		r.left -= n
		if r.left <= 0 {
			r.spent()
		}
	}
	return n, err
}

// hogs are all in the first worker. They starve their own process, which must
// not be taken for the exit's doing.
func (v *visit) hogs() bool {
	p := v.worker.plan
	return v.worker.number == 0 && v.seat/p.allWorkers() < hogsPerExit*(p.Exits-p.Spares)
}

// hog asks for an endless reply on every stream that the client will open, and
// reads none of them.
func (v *visit) hog(ctx context.Context, s Step) {
	c := v.worker.clock
	if !c.sleepUntil(ctx, s.At) {
		return
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	for range client.MaxStreams {
		conn, err := v.client.DialContext(ctx, "tcp", v.worker.plan.Origins[0].String())
		if err != nil {
			break
		}
		stream := traffic.Open(conn, "hog", time.Time{})
		defer stream.Abort()
		requests.Go(func() { _ = stream.Request(traffic.Turn{Down: traffic.Endless}) })
	}
	c.sleepUntil(ctx, s.At+s.For)
}
