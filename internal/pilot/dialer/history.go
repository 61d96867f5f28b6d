package dialer

import (
	"cmp"
	"maps"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
)

const (
	// freezeStreak carriers that freeze in a row, with none that lasts, mean that all do.
	freezeStreak = 5
	// One demerit is forgotten in each demeritLife.
	demeritLife = 2 * time.Minute
	// defaultRest is how long a default route that led nowhere is left alone.
	defaultRest = 3 * time.Minute
)

// A History is what a client's dials have taught it.
type History struct {
	// Record is the part that outlives the process.
	Record dial.Record

	count     int     // dials
	fruitless int     // since a relay last accepted a carrier
	attempts  int     // likewise, but fewer once one is answered or the network changes
	last      Time    // when the last began
	lastOf    [2]Time // by kind
	lost      Time    // when a carrier last failed
	returned  Time    // when one last came back
	lastRelay netip.AddrPort
	silent    netip.AddrPort // the relay of the last dial that went unanswered, until a carrier comes up
	errand    Time           // when the last errand began, or zero
	wanted    Time           // since when a dial has been wanted, or pool.Never
	cutOff    Time           // since when the relays that answer have led to no exit, or pool.Never
	luck      uint64         // drawn anew for each dial

	everUp        bool
	ignored       int           // of those, quic dials with no answer
	triedTLS      bool          // some dial has, since a carrier last came up
	heartened     bool          // a dial has been answered since a carrier last came up
	everCongested bool          // the last dial was made behind a queue
	answered      [2]bool       // by kind: the last dial on this network that told anything was answered
	rtt           time.Duration // of the last carrier to fail that had a pong

	device       string // the interface that works while the default route does not
	defaultRetry Time

	// A demerit is a silence that was not held against the relay, because the
	// client's own link may have been down. It only sends the relay down the queue.
	// This says when a relay's last one is forgotten.
	demerit map[netip.AddrPort]Time
	again   map[netip.AddrPort]Time // when each relay was last dialled because it was back

	freezes    int // in a row
	lastFreeze Time
	allFreeze  bool
	yield      [2]struct{ bytes, weight float64 } // by kind, of recent lean carriers
}

// NewHistory returns the history of a client that is about to dial.
func NewHistory(record dial.Record, luck uint64) *History {
	return &History{
		Record: record, returned: -dial.Window, lastOf: [2]Time{-pool.Never, -pool.Never}, wanted: pool.Never, cutOff: pool.Never, luck: luck,
		demerit: map[netip.AddrPort]Time{}, again: map[netip.AddrPort]Time{},
	}
}

// AllFreeze reports whether every carrier seems to freeze.
func (h *History) AllFreeze() bool { return h.allFreeze }

// Attempts counts the dials since a carrier last came up.
func (h *History) Attempts() int { return h.attempts }

// share returns this dial's random part of d.
func (h *History) share(d time.Duration) time.Duration { return d * time.Duration(h.luck>>54) >> 10 }

// Planned takes what [Next] returned.
func (h *History) Planned(now Time, p *Plan) {
	if h.wanted = min(h.wanted, now); !p.Wanted {
		h.wanted = pool.Never
	}
	if h.cutOff = min(h.cutOff, now); !p.cutOff {
		h.cutOff = pool.Never
	}
}

// Dialled takes a plan that was carried out.
func (h *History) Dialled(now Time, p *Plan, congested bool, luck uint64) {
	h.count, h.last, h.wanted, h.luck = h.count+1, now, pool.Never, luck
	if h.attempts++; p.Mode == Steady || p.Mode == Degraded {
		h.attempts = 1 // spares that fail must not use up an outage's quick dials
	}
	if h.fruitless++; p.Dial.Again {
		h.again[p.Dial.Relay.Addr] = now
	}
	h.triedTLS, h.lastOf[p.Dial.Kind] = h.triedTLS || p.Dial.Kind == carrier.TLS, now
	h.lastRelay, h.everCongested = p.Dial.Relay.Addr, congested
	if p.Errand != NoErrand {
		h.errand = now
	} else if p.Dial.Route.Device == "" {
		h.defaultRetry = now + defaultRest
	}
}

// Answered takes the first sign of c's relay.
func (h *History) Answered(now Time, c *pool.Carrier) {
	if c.Kind == carrier.QUIC {
		h.Record.NoteUDP(now, true)
	} else if h.count == 2 && h.answered == [2]bool{} && h.ignored > 0 {
		h.Record.NoteUDP(now, false) // a new client's first dial was ignored
	}
	h.answered[c.Kind] = true
	// One answer says that this is no outage, however its handshake ends. More that
	// lead nowhere come from something nearer, such as a transparent proxy.
	if !h.heartened {
		h.attempts, h.heartened = min(h.attempts, 1), true
	}
}

// Changed takes a carrier's new state.
func (h *History) Changed(now Time, c *pool.Carrier, from pool.State) {
	// A quic carrier is up before its relay has taken its secret, or a censor has cut it.
	if c.Confirmed && (from == pool.Joining || c.Alive() && (from == pool.Dialing || from == pool.Failed)) {
		h.fruitless = 0
	}
	switch {
	case c.Alive() && (from == pool.Dialing || from == pool.Failed):
		h.attempts, h.ignored, h.everUp, h.heartened, h.triedTLS = 0, 0, true, false, false
		if from == pool.Dialing && h.silent.IsValid() {
			h.Avoid(now, h.silent) // the link may well have been up for the dial before
		}
		h.silent = netip.AddrPort{}
		if delete(h.demerit, c.Relay.Addr); from == pool.Dialing {
			h.device = c.Route.Device
		} else {
			h.returned = now
		}
	case c.State == pool.Failed:
		h.lost, h.rtt = now, cmp.Or(c.RTT(), h.rtt)
		if c.Kind == carrier.TLS && !c.Validated && from != pool.Failed {
			h.Avoid(now, c.Relay.Addr) // it has most likely frozen, and so would the next
		}
	case c.State == pool.Closed && c.Relay.Addr.IsValid():
		if c.Kind == carrier.QUIC && !c.Answered {
			h.ignored++
			if _, blocked := h.Record.UDPBlocked(); blocked && c.Patient {
				return // an outage's look at UDP says nothing of its relay
			}
		}
		if !c.Answered && !c.Judged {
			h.silent = c.Relay.Addr
		}
		if !c.Judged && (from == pool.Dialing || from == pool.Failed) || c.Unfit != "" || c.Answered && !c.Confirmed {
			h.Avoid(now, c.Relay.Addr)
		}
		if c.Lean && from != pool.Dialing {
			for kind := range h.yield {
				h.yield[kind].bytes *= 0.9
				h.yield[kind].weight *= 0.9
			}
			h.yield[c.Kind].bytes += float64(c.Carried())
			h.yield[c.Kind].weight++
		}
	}
}

// Avoid gives a relay a demerit.
func (h *History) Avoid(now Time, addr netip.AddrPort) {
	maps.DeleteFunc(h.demerit, func(_ netip.AddrPort, until Time) bool { return until <= now })
	h.demerit[addr] = max(h.demerit[addr], now) + demeritLife
}

func (h *History) demerits(now Time, addr netip.AddrPort) float64 {
	if until := h.demerit[addr]; until > now {
		return 0.75 + float64(until-now)/float64(demeritLife)
	}
	return 0
}

// Judged takes the outcome of c, which is or was in p.
func (h *History) Judged(now Time, p *pool.Pool, c *pool.Carrier, outcome dial.Outcome) {
	if c.Unanswered() && !p.Any(func(o *pool.Carrier) bool { return o.Alive() && o.Route.Device == c.Route.Device }) {
		return // the fault may be its uplink's
	}
	h.Record.Note(now, c.Relay.Addr, c.Kind, outcome)
	switch outcome {
	case dial.Proven:
		h.freezes, h.allFreeze = 0, false
		for addr, until := range h.demerit {
			h.demerit[addr] = min(until, now+demeritLife) // any outage is over
		}
	case dial.Froze:
		if p.Congested || p.Any(func(o *pool.Carrier) bool { return o.Alive() && o.Trusted() }) {
			return
		}
		if now > h.lastFreeze+2*dial.Window {
			h.freezes = 0
		}
		h.freezes, h.lastFreeze = h.freezes+1, now
		h.allFreeze = h.allFreeze || h.freezes >= freezeStreak
	case dial.Unreachable:
		if c.Kind == carrier.QUIC && c.Unanswered() && !p.Any(func(o *pool.Carrier) bool { return o.Alive() && o.Kind == carrier.QUIC }) {
			h.Record.NoteUDP(now, false)
			h.answered[carrier.QUIC] = false
		}
	}
}

// NewNetwork says that the machine may be on another network, so that a dial is worth making at once.
func (h *History) NewNetwork() {
	h.attempts, h.answered, h.device, h.errand = 0, [2]bool{}, "", 0
}

// NewRelays says that the list of relays has changed, to the same effect.
func (h *History) NewRelays() { h.attempts, h.fruitless = 0, 0 }

// richerKind is the kind whose recent carriers brought more before they froze.
// Handshakes differ in size, and censors in what they count. A kind that has not
// been tried lately gets a turn.
func (h *History) richerKind() carrier.Kind {
	const lately = 0.35
	quic, tls := h.yield[carrier.QUIC], h.yield[carrier.TLS]
	if _, blocked := h.Record.UDPBlocked(); blocked || h.answered[carrier.TLS] && !h.answered[carrier.QUIC] {
		return carrier.TLS
	}
	if quic.weight > lately && (tls.weight <= lately || tls.bytes/tls.weight > quic.bytes/quic.weight) {
		return carrier.TLS
	}
	return carrier.QUIC
}
