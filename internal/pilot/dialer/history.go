package dialer

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

const (
	// freezeStreak carriers that freeze in a row, with none that lasts, mean that all do.
	// A freeze is told from an outage only by the next dial, for which there may be no
	// room until the next minute. So it is enough if sureFreezes of them are certain.
	freezeStreak, sureFreezes = 5, 3
	// One demerit is forgotten in each demeritLife.
	demeritLife = 2 * time.Minute
	// maxTries are remembered. Older ones weigh next to nothing.
	maxTries = 2 * dial.Limit
)

// A History is what a client's dials have taught it.
type History struct {
	// Record is the part that outlives the process.
	Record ways.Record

	count     int                    // dials
	fruitless int                    // since a relay last accepted a carrier
	attempts  int                    // likewise, but fewer once one is answered or the network changes
	last      Time                   // when the last began
	down      []ways.Place           // see downAtCDN
	lastOf    [carrier.NumKinds]Time // by kind
	lost      Time                   // when a carrier last failed
	returned  Time                   // when one last came back
	silent    netip.AddrPort         // the relay of the last dial that went unanswered, until a carrier comes up
	errand    Time                   // when the last errand began, or zero
	mirrored  bool                   // it brought a mirror's file
	wanted    Time                   // since when a dial has been wanted, or pool.Never
	cutOff    Time                   // since when the relays that answer have led to no exit, or pool.Never
	luck      uint64                 // drawn anew for each dial

	tries []try // the last few since a carrier came up, the oldest first
	// liveRoute is the route of a dial that was answered and then failed, until the next dial or a carrier that works.
	liveRoute *dial.Route

	fresh []netip.AddrPort // the addresses that were last added to the list, until a carrier comes up

	call         forecast // of the last dial, if that was part of a last call
	errandInCall bool     // the last errand was
	unmirrored   int      // fetches that have brought no file, since a carrier came up

	udp         udpLoss
	lastOverUDP map[ways.Place]bool // the places whose latest dial was

	everUp        bool
	dialAnswered  bool                   // a dial has been answered since a carrier last came up
	everCongested bool                   // the last dial was made behind a queue
	answered      [carrier.NumKinds]bool // by kind: the last dial on this network that told anything was answered
	rtt           time.Duration          // of the last carrier to fail that showed one
	handshake     time.Duration          // how long those of ordered kinds have lately taken

	device  string           // the interface that works while the default route does not
	uplinks []*uplinkHistory // by ID

	// A demerit is a silence that was not held against the relay, because the
	// client's own link may have been down. It only sends the relay down the queue.
	// This says when a relay's last one is forgotten.
	demerit map[ways.Place]Time
	ignored []ways.Place        // each place that has left a dial unanswered since a carrier last worked, however long ago
	again   map[ways.Place]Time // when each relay was last dialled because it was back

	guided, fullHelloStalled Time // when each last happened, or zero
	retriedUsual             bool // that disguise has been tried beside another that works

	surplus      int  // by how much the usual disguise's early freezes have been counted more than once
	lenientUntil Time // the censor is known to allow more than a handshake until then

	freezes    int // in a row
	shortLived int // carriers that have fallen silent young meanwhile, for whatever reason
	lastFreeze Time
	allFreeze  bool                                              // so bytes are saved
	trickling  bool                                              // that is beyond doubt, so dials are spread over the minute too
	yield      [carrier.NumKinds]struct{ bytes, weight float64 } // by kind, of recent lean carriers
}

// NewHistory returns the history of a client that is about to dial.
func NewHistory(record ways.Record, luck uint64) *History {
	h := &History{
		Record: record, returned: -dial.Window, wanted: pool.Never, cutOff: pool.Never, luck: luck,
		demerit: map[ways.Place]Time{}, again: map[ways.Place]Time{}, lastOverUDP: map[ways.Place]bool{},
	}
	for kind := range h.lastOf {
		h.lastOf[kind] = -pool.Never
	}
	return h
}

// A try is a dial that has brought no carrier so far. Nothing shows that the client's own
// link was up, so it is no strike, and only sends its traits down the queue for a while.
type try struct {
	ways.Way
	stage    ways.Stage // that it has yet to pass
	disguise carrier.Disguise
	prompt   bool // its first packet was answered
	refuge   bool // it went over TCP to a relay that had fallen silent over UDP
	device   string
	at       Time
	patience time.Duration
}

func (t try) weight(now Time) float64 { return math.Exp(-float64(now-t.at) / float64(tryLife)) }

// WayOf returns the way that d takes.
func WayOf(d *pool.Dial) ways.Way {
	return ways.Way{Addr: d.Relay.Addr, Kind: d.Kind, Name: d.Name, Hello: d.Hello, Host: d.Relay.CDNHost}
}

// justAnswered reports whether two dials of a kind have just had their first packets
// answered. The next then needs no place for repeats.
func (h *History) justAnswered(now Time, kind carrier.Kind) bool {
	n := 0
	for _, t := range h.tries {
		if t.Kind == kind && t.prompt && now < t.at+leastWait {
			n++
		}
	}
	return n >= 2
}

func (h *History) anyAnswered() bool { return slices.Contains(h.answered[:], true) }

// AllFreeze reports whether every carrier seems to freeze.
func (h *History) AllFreeze() bool { return h.allFreeze }

// Attempts counts the dials since a carrier last came up.
func (h *History) Attempts() int { return h.attempts }

// share returns this dial's random part of d.
func (h *History) share(d time.Duration) time.Duration { return d * time.Duration(h.luck>>54) >> 10 }

// Planned takes what [Next] returned.
func (h *History) Planned(now Time, p *Plan) {
	h.wanted = heldSince(h.wanted, now, p.Wanted)
	h.cutOff = heldSince(h.cutOff, now, p.cutOff)
}

// heldSince returns from when a condition has held, or pool.Never if it does not hold now.
func heldSince(from, now Time, holds bool) Time {
	if !holds {
		return pool.Never
	}
	return min(from, now)
}

// Dialled takes a plan that was carried out.
func (h *History) Dialled(now Time, p *Plan, congested bool, luck uint64) {
	h.count, h.last, h.wanted, h.luck = h.count+1, now, pool.Never, luck
	h.attempts++
	h.fruitless++
	h.liveRoute = nil
	if p.Mode == Steady || p.Mode == Degraded {
		h.attempts, h.tries = 1, nil // spares that fail must not use up an outage's quick dials
	}
	if p.Dial.Again {
		h.again[ways.PlaceOf(&p.Dial.Relay)] = now
	}
	h.retriedUsual = h.retriedUsual || p.Dial.Evasive && p.Dial.Disguise.Usual()
	h.lastOf[p.Dial.Kind], h.call = now, p.call
	h.everCongested = congested
	if p.Errand == FetchRelays {
		h.unmirrored++
	}
	if p.Errand != NoErrand {
		h.errand, h.mirrored, h.errandInCall = now, false, p.call != forecast{}
		return
	}
	next := try{Way: WayOf(&p.Dial), disguise: p.Dial.Disguise, device: p.Dial.Route.Device, at: now, patience: p.Dial.Patience}
	if overUDP(next.Kind) {
		h.lastOverUDP[next.Place()] = true
	} else {
		delete(h.lastOverUDP, next.Place())
		next.refuge = h.udp.dialled(&p.Dial.Relay)
	}
	if !p.Dial.Again { // whose silence is to be expected
		h.tries = append(h.tries[max(len(h.tries)+1-maxTries, 0):], next)
	}
	u := h.on(p.Dial.Uplink)
	u.dialled, u.fruitless = now, u.fruitless+1
}

// Mirrored says that the last errand has brought a mirror's file.
func (h *History) Mirrored() { h.mirrored, h.unmirrored = true, max(h.unmirrored-1, 0) }

// Answered takes the first sign of c's relay.
func (h *History) Answered(now Time, c *pool.Carrier) {
	way := WayOf(&c.Dial)
	h.Record.Passed(way, ways.Answer)
	for i := range h.tries {
		switch t := &h.tries[i]; {
		case t.Way == way:
			t.stage, t.prompt = ways.Handshake, now < t.at+singleShot
		case h.count == 2 && !h.anyAnswered():
			h.strike(now, t.Way, ways.Answer, []ways.Way{way}) // a new client's first dial was ignored
		}
	}
	h.answered[c.Kind] = true
	contrasts := func(t try) bool {
		ignored := overUDP(t.Kind) && t.stage == ways.Answer && t.device == c.Route.Device
		return ignored || t.refuge && t.Way == way
	}
	if h.everUp && !overUDP(c.Kind) && slices.ContainsFunc(h.tries, contrasts) {
		h.udp.state = udpLost
	} else if h.udp.state == udpSilent && slices.ContainsFunc(h.tries, func(t try) bool { return t.refuge && t.stage == ways.Answer }) {
		h.udp.state = udpDoubted // TCP passes, but not to the silent relays, so it is probably they that are blocked
	}
	// One answer says that this is no outage, however slow its handshake is. More that
	// lead nowhere come from something nearer, such as a transparent proxy.
	if !h.dialAnswered {
		h.attempts, h.dialAnswered = min(h.attempts, 1), true
	}
}

// Changed takes a carrier's new state.
func (h *History) Changed(now Time, p *pool.Pool, c *pool.Carrier, from pool.State) {
	h.noteDisguise(now, p, c, from)
	// A quic carrier is up before its relay has taken its secret, or a censor has cut it.
	if c.Confirmed && (from == pool.Joining || c.Alive() && (from == pool.Dialing || from == pool.Failed)) {
		h.fruitless = 0
		h.Record.Passed(WayOf(&c.Dial), ways.Handshake)
	}
	switch {
	case c.Alive() && from == pool.Dialing:
		h.cameUp(now, p, c)
	case c.Alive() && from == pool.Failed:
		h.works(c)
		h.returned, h.shortLived = now, max(h.shortLived-1, 0)
	case c.State == pool.Failed:
		h.failed(now, p, c)
	case c.State == pool.Closed && c.Relay.Addr.IsValid():
		h.closed(now, p, c, from)
	}
}

// cameUp takes a dial that has succeeded.
func (h *History) cameUp(now Time, p *pool.Pool, c *pool.Carrier) {
	h.contrast(now, p)
	h.upOn(p, c)
	if c.Kind.Ordered() {
		took := now - c.Dialled
		h.handshake = (cmp.Or(h.handshake, took) + took) / 2
	}
	if h.silent.IsValid() {
		h.Avoid(now, h.silent) // the link may well have been up for the dial before
	}
	h.device = c.Route.Device
	h.works(c)
}

// works forgets the dials that led up to a carrier which has come up or back.
func (h *History) works(c *pool.Carrier) {
	h.attempts, h.tries, h.everUp, h.dialAnswered = 0, nil, true, false
	h.silent, h.fresh, h.unmirrored, h.down = netip.AddrPort{}, nil, 0, nil
	h.ignored, h.liveRoute = nil, nil
	delete(h.demerit, ways.Place{Addr: c.Relay.Addr})
	delete(h.demerit, ways.PlaceOf(&c.Relay))
	if overUDP(c.Kind) {
		h.udp = udpLoss{passed: c.Heard}
	}
}

// failed takes a carrier that has fallen silent.
func (h *History) failed(now Time, p *pool.Pool, c *pool.Carrier) {
	h.lost, h.rtt = now, cmp.Or(c.RTT(), h.rtt)
	if overUDP(c.Kind) {
		h.udp.failed(p)
	}
	if !c.Confirmed && c.AnswerTime() > shortDial {
		h.rtt = c.AnswerTime() // its first pong may have needed as long
	}
	if c.Trusted() {
		h.on(c.Uplink).lost = now
	}
	if c.Validated {
		return
	}
	if c.Kind.Ordered() {
		h.Avoid(now, c.Relay.Addr) // it has most likely frozen, and so would the next
	}
	h.shortLived++
	h.countFreezes(now, p, 0)
}

// closed takes the end of a carrier, or of a dial to a relay.
func (h *History) closed(now Time, p *pool.Pool, c *pool.Carrier, from pool.State) {
	if _, blocked := h.Record.Blocked(now, WayOf(&c.Dial)); blocked && c.Patient && !c.Answered {
		return // an outage's look at a blocked trait says nothing of its relay
	}
	wasDial, hadFailed := from == pool.Dialing, from == pool.Failed
	hadTime, unaccepted := now > c.Dialled+shortDial, c.Answered && !c.Confirmed
	if wasDial && hadTime && !c.Judged {
		h.stalled(now, p, c)
	}
	if unaccepted && hadTime && !hadFailed && !c.Kind.Ordered() {
		h.shortLived++ // its handshake may have used up the allowance
		h.countFreezes(now, p, 0)
	}
	if wasDial {
		h.Ended(c) // a CDN may take long to give up on a machine that is off
	}
	if wasDial && c.Answered {
		h.liveRoute = new(c.Route)
	}
	if !c.Answered && overUDP(c.Kind) {
		h.udp.ignored()
	}
	if !c.Answered && !c.Judged {
		h.silent = c.Relay.Addr
		if place := ways.PlaceOf(&c.Relay); !slices.Contains(h.ignored, place) {
			h.ignored = append(h.ignored, place)
		}
	}
	unexplained := !c.Judged && (wasDial || hadFailed)
	if unexplained || unaccepted || c.Unfit != "" {
		h.avoid(now, faulty(c).Place())
	}
	if c.Lean && !wasDial {
		h.countYield(c)
	}
}

// countYield takes what a lean carrier brought, and lets the earlier ones count for less.
func (h *History) countYield(c *pool.Carrier) {
	for kind := range h.yield {
		h.yield[kind].bytes *= 0.9
		h.yield[kind].weight *= 0.9
	}
	h.yield[c.Kind].bytes += float64(c.Carried())
	h.yield[c.Kind].weight++
}

// stalled takes a dial that is given up. If it was answered, and another carrier shows that
// handshakes can succeed, that counts against what it sent in its own.
func (h *History) stalled(now Time, p *pool.Pool, c *pool.Carrier) {
	if others := working(p, confirmed); c.Answered && len(others) > 0 {
		h.Record.Strike(now, WayOf(&c.Dial), ways.Handshake, others)
	}
}

// contrast does the same for the dials that were given up just before a carrier came up.
func (h *History) contrast(now Time, p *pool.Pool) {
	for _, t := range h.tries {
		open := p.Any(func(c *pool.Carrier) bool { return WayOf(&c.Dial) == t.Way })
		if t.stage == ways.Handshake && !open && now < t.at+dial.Window {
			h.Record.Strike(now, t.Way, ways.Handshake, working(p, anyCarrier))
		}
	}
}

// Rejected says that a server has answered c's hello, and was not the relay or did not admit it.
// Nothing that a censor saw of that dial stopped it.
func (h *History) Rejected(c *pool.Carrier) {
	for i := range h.tries {
		if t := &h.tries[i]; t.Way == WayOf(&c.Dial) {
			t.stage = ways.Allowance
		}
	}
}

// faulty returns the way that c's failure tells of. A CDN that does not answer fails all its relays.
func faulty(c *pool.Carrier) ways.Way {
	way := WayOf(&c.Dial)
	if !c.Answered {
		way.Host = ""
	}
	return way
}

// Avoid gives the relays at an address a demerit.
func (h *History) Avoid(now Time, addr netip.AddrPort) { h.avoid(now, ways.Place{Addr: addr}) }

func (h *History) avoid(now Time, p ways.Place) {
	maps.DeleteFunc(h.demerit, func(_ ways.Place, until Time) bool { return until <= now })
	h.demerit[p] = max(h.demerit[p], now) + demeritLife
}

// demerits counts those of r's address, and its own. A censor may cut every handshake with a CDN,
// so those of the other relays there count half.
func (h *History) demerits(now Time, r *fleet.Relay) float64 {
	until := max(h.demerit[ways.Place{Addr: r.Addr}], now)
	for p, end := range h.demerit {
		switch left := max(end-now, 0); {
		case p.Host == "" || p.Addr != r.Addr:
		case p.Host == r.CDNHost:
			until += left
		default:
			until += left / 2
		}
	}
	if until > now {
		return 0.75 + float64(until-now)/float64(demeritLife)
	}
	return 0
}

// Ended says that c was refused or ended from the other side. A dead relay's machine
// or its CDN answers like that, so the answer gives the outage no quick dial back.
func (h *History) Ended(c *pool.Carrier) {
	if c.State == pool.Dialing {
		h.attempts = max(h.attempts, len(h.tries))
	}
	if place := faulty(c).Place(); place.Host != "" {
		h.down = append(slices.DeleteFunc(h.down, func(p ways.Place) bool { return p == place }), place)
	}
}

// downAtCDN ranks the relays that have failed behind a CDN that answered, since a carrier last came up.
// The latest is highest, and all others are zero.
func (h *History) downAtCDN(r *fleet.Relay) int { return slices.Index(h.down, ways.PlaceOf(r)) + 1 }

// Judged takes the outcome of c, which is or was in p.
func (h *History) Judged(now Time, p *pool.Pool, c *pool.Carrier, outcome dial.Outcome) {
	if c.Unanswered() && !p.Any(func(o *pool.Carrier) bool { return o.Alive() && o.Route.Device == c.Route.Device }) {
		return // the fault may be its uplink's
	}
	way := WayOf(&c.Dial)
	if tellsOfRelay(p, c, outcome) {
		noted := faulty(c)
		if outcome == dial.Froze {
			noted.Host = "" // which a censor does not see
		}
		h.Record.Note(now, noted, outcome)
	}
	switch outcome {
	case dial.Proven:
		h.Record.Passed(way, ways.Handshake)
		h.Record.Passed(way, ways.Allowance)
		h.Record.Lasted(now, c.Disguise, c.Hello.Small && !c.Lean)
		h.freezes, h.shortLived, h.surplus, h.allFreeze, h.trickling = 0, 0, 0, false, false
		for place, until := range h.demerit {
			h.demerit[place] = min(until, now+demeritLife) // any outage is over
		}
	case dial.Froze:
		h.pardonUsual(now, p, c)
		if c.Disguise.Plain() {
			h.Record.Strike(now, way, ways.Allowance, working(p, (*pool.Carrier).Trusted))
		}
		h.countFreezes(now, p, 1)
	case dial.Unreachable:
		if c.Unanswered() && !c.Again { // or else its relay had failed before, and is the likelier cause
			h.strike(now, way, ways.Answer, working(p, anyCarrier))
			h.Record.NoteCut(now)
			h.answered[c.Kind] = h.answered[c.Kind] && p.Any(func(o *pool.Carrier) bool { return o.Alive() && o.Kind == c.Kind })
		}
	}
}

// countFreezes adds so many certain ones to the streak, and decides whether all carriers freeze.
func (h *History) countFreezes(now Time, p *pool.Pool, certain int) {
	if p.Congested || p.Any(func(o *pool.Carrier) bool { return o.Alive() && o.Trusted() }) {
		h.shortLived = 0
		return
	}
	if now > h.lastFreeze+2*dial.Window {
		h.freezes, h.shortLived = 0, min(h.shortLived, 1)
	}
	h.freezes, h.lastFreeze = h.freezes+certain, now
	h.allFreeze = h.allFreeze || h.freezes >= sureFreezes && max(h.freezes, h.shortLived) >= freezeStreak
	h.trickling = h.trickling || h.freezes >= freezeStreak
}

// strike counts a failure against a way's traits. A dial whose first packet holds its hello
// may have been ignored for that.
func (h *History) strike(now Time, way ways.Way, stage ways.Stage, working []ways.Way) {
	h.Record.Strike(now, way, stage, working)
	if stage == ways.Answer && way.Kind.RoundTrips() == 1 {
		h.Record.Strike(now, way, ways.Handshake, working)
	}
}

// working returns the ways of the live carriers that match.
func working(p *pool.Pool, match func(*pool.Carrier) bool) (list []ways.Way) {
	for _, c := range p.Carriers {
		if c.Alive() && match(c) {
			list = append(list, WayOf(&c.Dial))
		}
	}
	return list
}

func confirmed(c *pool.Carrier) bool { return c.Confirmed }

// NewNetwork says that the machine may be on another network, so that a dial is worth making at once.
func (h *History) NewNetwork() {
	h.attempts, h.tries, h.device, h.errand = 0, nil, "", 0
	clear(h.answered[:])
	h.uplinks, h.udp = nil, udpLoss{}
	clear(h.lastOverUDP)
}

// NewRelays says that the list of relays has changed, to the same effect, and which addresses it has gained.
func (h *History) NewRelays(added []netip.AddrPort) {
	h.attempts, h.tries, h.fruitless = 0, nil, 0
	if len(added) > 0 {
		h.fresh = added
	}
}
