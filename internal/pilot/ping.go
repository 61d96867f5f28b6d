package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
)

// Pings are answered by the relay itself. They tell a frozen carrier from a
// silent exit, and show the address from which the relay sees the client.

const (
	densePing  = 100 * time.Millisecond
	sparsePing = 800 * time.Millisecond
	// addressCheck is the gap between pings while anything is sent. A lost one is followed sooner.
	addressCheck = 1200 * time.Millisecond
	// A link is throttled once throttleSightings checks, from throttleSpan to
	// throttleMemory apart, have found it far behind the others.
	throttleSightings = 3
	throttleSpan      = 3 * time.Second
	throttleMemory    = 30 * time.Second
	// A link is starved if it brought less than one starvedShare-th of at least starvedSample bytes.
	starvedShare  = 5 * MaxCarriers
	starvedSample = 256 << 10
	starvedRTT    = time.Second
)

type pinger struct {
	watched      bool // it is pinged until further notice
	watchedSince Time
	doubted      bool // the reason for that still holds
	doubtedAt    Time // when it last did
	checking     bool // it owes a pong that tells the address
	ponged       Time
	nextPing     Time
	checked      Time // when a ping last went along with data

	// A ping holds only a counter of this link's own. A time of day would be
	// the same at every relay, and so link the carriers.
	count  uint8
	sentAt [32]Time // by count; zero once answered
	rtt    time.Duration
}

// quietSince is the start of a watched link's present silence.
func (l *link) quietSince() Time { return max(l.heard, l.watchedSince) }

// mute reports whether l has ignored so many pings that loss cannot explain it.
func (l *link) mute(now Time) bool { return l.watched && now >= l.muteAt() }

func (l *link) muteAt() Time {
	if !l.confirmed && l.state == report.Joining {
		return l.heard + abandonWithin // no ping counts until the handshake's last flight has arrived
	}
	if l.state == report.Abandoned && l.heard < l.watchedSince {
		return l.watchedSince + muteAfter/2 // the core's probes went unanswered too
	}
	at, soonest := l.quietSince()+muteAfter, l.watchedSince+muteAfter/2
	if l.state != report.Abandoned && l.unanswered > l.heard {
		// The silence is older than the pings. The core that was timing it may
		// be gone, if the exit has changed meanwhile.
		at = min(at, max(l.unanswered+askedPatience, soonest))
	}
	return at
}

func (p *Pilot) planPings(now Time, l *link, watch bool) {
	if watch || l.doubted {
		l.doubtedAt = now
	}
	// A watch ends only with proof, since a core's clock may have started afresh.
	l.doubted, watch = watch, watch || l.watched && l.state != report.Abandoned && l.workedAt() < l.doubtedAt-l.rtt*3/2
	if watch && !l.watched {
		l.watchedSince = now
	}
	if l.watched = watch; !watch {
		return
	}
	mute := p.due(now, l.muteAt())
	if l.hushed || l.held {
		return
	}
	next := l.nextPing
	if l.confirmed && !l.scout && !l.checking && !p.sessions.NeedsPongs() {
		// Something has just arrived, which is all that a pong would tell.
		next = max(next, l.heard+sparsePing/2)
	}
	if !p.due(now, next) {
		return
	}
	wait := densePing
	switch {
	case mute && l != p.lull.leader:
		wait = sparsePing
	case l == p.lull.leader && p.hurried(now):
		wait = hurriedPing
	case p.thrifty && l.confirmed && l.state == report.Joining && now < l.heard+sparsePing && !p.sessions.TakeoverAwaitsPongs():
		wait = sparsePing // each one spends the allowance
	case l.kind == carrier.TLS, !p.lossy() && len(p.links) > 2:
		wait = 2 * densePing // few are lost, or TCP resends them
	}
	p.pingAgain(now, l, wait)
}

// pingAgain pings, and lets at least wait pass before the next time.
func (p *Pilot) pingAgain(now Time, l *link, wait time.Duration) {
	p.ping(now, l)
	// A link that still delivers is a few pings from a false alarm, which costs more.
	if (p.pace.pings.exhausted(now) || now < p.pace.congestedUntil) && !p.thrifty && !l.delivering() && !p.sessions.TakeoverAwaitsPongs() {
		wait = max(wait, sparsePing)
	}
	l.nextPing = now + p.repeatAfter(now, wait)
	p.due(now, l.nextPing)
}

func (p *Pilot) ping(now Time, l *link) {
	l.count++
	l.sentAt[int(l.count)%len(l.sentAt)] = now
	p.pace.pings.spend(now)
	p.send(l, carrier.Message{Type: carrier.Ping, Payload: []byte{l.count}})
}

// checkAddress sends a ping beside outgoing data, where it wakes no radio.
func (p *Pilot) checkAddress(now Time, l *link) {
	// The links take turns, since each pong also tells whether that one is throttled.
	due := func(o *link) bool { return o.delivering() && !o.held && o.checked < l.checked }
	if p.thrifty || p.lull.on || !l.delivering() || now < p.exposure.nextCheck+addressCheck/2 && slices.ContainsFunc(p.links, due) {
		return
	}
	l.checked, p.dirty, p.exposure.nextCheck = now, true, now+max(p.repeatAfter(now, addressCheck/2), l.rtt*3/2)
	p.ping(now, l)
}

func (p *Pilot) handlePong(now Time, l *link, payload []byte) {
	echo, source, ok := carrier.ParsePong(payload)
	if !ok || len(echo) != 1 || int(l.count-echo[0]) >= len(l.sentAt) {
		return // too old to say anything about the present
	}
	sentAt := &l.sentAt[int(echo[0])%len(l.sentAt)]
	if *sentAt == 0 {
		return
	}
	if sample := now - *sentAt; l.rtt == 0 || sample < l.rtt {
		l.rtt = sample
	}
	if l.kind == carrier.QUIC { // TCP is late when it resends
		p.notePong(now, l, now-*sentAt)
	}
	asked := *sentAt
	l.ponged = now
	*sentAt, l.worked, l.checking = 0, max(l.worked, asked), false
	p.pace.pings.answered()
	p.exposure.nextCheck = max(p.exposure.nextCheck, asked+p.between(addressCheck*3/4, addressCheck))
	p.sessions.HandlePong(now, l.id, l.state == report.Abandoned)
	p.learnAddress(now, l, source, asked)
	p.checkThrottle(now, l, now-asked)
}

func (l *link) throttled() bool { return l.slowSightings >= throttleSightings }

func (p *Pilot) checkThrottle(now Time, l *link, rtt time.Duration) {
	if now < l.marked+throttleSpan {
		return // bulk moves in runs, so a short look says nothing of a link's share
	}
	l.marked = now
	// The core knows only of the upload. The exit moves a download off a slow
	// link by itself, which shows here as a small share of what arrives.
	own, all := l.bytesReceived-l.markOwn, p.bytesReceived-l.markAll
	l.markOwn, l.markAll = l.bytesReceived, p.bytesReceived
	mixed := slices.ContainsFunc(p.links, func(o *link) bool { return o.kind != l.kind && o.delivering() })
	starved := l.state == report.Proven && !mixed && all > starvedSample && own < all/starvedShare
	// A tls link may be kept free of bulk on purpose, and is then late only by its resends.
	starved = starved && (l.kind == carrier.QUIC || rtt > starvedRTT+8*l.rtt)
	if status, _ := l.pathStatus(); status.Throttled || starved {
		l.slowSightings, l.slowSeen = l.slowSightings+1, now
	} else if now > l.slowSeen+throttleMemory {
		l.slowSightings = 0
	}
}
