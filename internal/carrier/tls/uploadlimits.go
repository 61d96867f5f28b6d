package tls

import (
	"math/bits"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	sessionrate "larchway.example/larchway/internal/session/rate"
)

const (
	// Each request costs the CDN work and the link an answer. So after a burst, messages
	// gather for so long, unless they fill a body sooner.
	uploadGap, uploadBurst = 15 * time.Millisecond, 16
	// Where a CDN takes only so many requests on a connection, they are spread so that it lasts
	// for rationedLife. Four such carriers then need under half of a client's dials.
	rationedLife, longestGap, rationedFor = 100 * time.Second, 100 * time.Millisecond, time.Hour
	// Where it takes only so many in a second, each refusal doubles the gap up to
	// longestBackoff, and each backoffLife without one halves it.
	longestBackoff, backoffLife = 500 * time.Millisecond, time.Minute
	// On a slow link, small requests and their answers can keep its queues full. So uploads are also
	// as far apart as the queue that has stood for standingFor, up to longestQueuedGap.
	standingFor, longestQueuedGap = time.Second, 400 * time.Millisecond
	// Status 503 is what nginx's limiter answers, and also what any CDN does now and then. It counts
	// as a limit once so many of the last 64 uploads have had it. See journal/ordinary-requests.md.
	limitingFailures = 6
	// Bodies shrink no further than leastUpload. A CDN that refuses hopelessRefusals
	// such small ones, before it has passed any, is taken to pass none.
	leastUpload, hopelessRefusals = 2000, 3
)

// rations holds a ration for the address of each CDN that has refused more requests on a connection.
var rations sync.Map

type ration struct {
	requests int64
	until    time.Time
}

// uploadLimits is what a client has learned of how large and how frequent a CDN lets uploads be.
type uploadLimits struct {
	cdn  netip.AddrPort
	pace *rate.Limiter

	mu        sync.Mutex
	largest   int // body that has passed
	refusals  int // that a body's size does not explain
	size      int // bounds bodies until backoffLife after shrunkAt
	shrunkAt  time.Time
	backoff   time.Duration
	refusedAt time.Time
	// The least time that an answer has taken: over minutes, and of late.
	bare, standing sessionrate.Floor
	failures       uint64 // has a bit for each recent upload, which is set if that had status 503
}

func newUploadLimits(cdn netip.AddrPort) *uploadLimits {
	return &uploadLimits{cdn: cdn, pace: rate.NewLimiter(rate.Every(uploadGap), uploadBurst)}
}

// usedUp notes that the CDN has taken so many requests on a connection, and no more.
func (l *uploadLimits) usedUp(requests int64) {
	rations.Store(l.cdn, ration{requests, time.Now().Add(rationedFor)})
}

// took notes that it has taken so many. If that is well over its ration, the connection
// that taught the ration was ended for another reason, such as a reload.
func (l *uploadLimits) took(requests int64) {
	if r, ok := rations.Load(l.cdn); ok && requests > r.(ration).requests+uploadBurst {
		rations.CompareAndDelete(l.cdn, r)
	}
}

// passed notes that a body of this size has reached the relay.
func (l *uploadLimits) passed(size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.largest, l.failures = max(l.largest, size), l.failures<<1
}

// answered notes how long that took.
func (l *uploadLimits) answered(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bare.Add(clock(), took, routeMemory)
	l.standing.Add(clock(), took, standingFor)
}

// refused notes that one has not. CDNs differ in the status that they give a body which is too large, so
// its size is blamed unless as large a one has passed. It reports whether the CDN seems to pass no upload at all.
func (l *uploadLimits) refused(size int) (hopeless bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if size > max(l.largest, leastUpload) {
		l.size, l.shrunkAt = min(l.sizeLocked(), max(size/2, l.largest, leastUpload)), time.Now()
		return false
	}
	l.refusals++
	return l.largest == 0 && l.refusals >= hopelessRefusals
}

func (l *uploadLimits) bodySize() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sizeLocked()
}

func (l *uploadLimits) sizeLocked() int {
	if time.Since(l.shrunkAt) > backoffLife {
		return maxUpload
	}
	return l.size
}

// unavailable notes that an upload has had status 503, and reports whether that is too common to be chance.
func (l *uploadLimits) unavailable() (limited bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failures = l.failures<<1 | 1
	return bits.OnesCount64(l.failures) >= limitingFailures
}

// tooOften notes that an upload came too soon. Those that were under way together count as one.
func (l *uploadLimits) tooOften(sent time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if sent.After(l.refusedAt) {
		l.backoff = min(2*max(l.backoffLocked(), l.usualGap()), longestBackoff)
		l.refusedAt = time.Now()
	}
}

func (l *uploadLimits) backoffLocked() time.Duration {
	return l.backoff >> (time.Since(l.refusedAt) / backoffLife)
}

func (l *uploadLimits) usualGap() time.Duration {
	if r, ok := rations.Load(l.cdn); ok && time.Now().Before(r.(ration).until) {
		return min(max(rationedLife/time.Duration(r.(ration).requests), uploadGap), longestGap)
	}
	return uploadGap
}

// nextTurn books a time for the next POST. If it is strict, even a full body must wait for it.
func (l *uploadLimits) nextTurn() (_ *rate.Reservation, strict bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	usual, backoff := l.usualGap(), l.backoffLocked()
	queued := min(l.standing.Value()-l.bare.Value(), longestQueuedGap)
	l.pace.SetLimit(rate.Every(max(usual, backoff, queued)))
	return l.pace.Reserve(), backoff > usual
}
