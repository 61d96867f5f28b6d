package exit

import (
	"sync/atomic"

	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/metrics"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

// stats are totals for the whole exit. None says who went where.
type stats struct {
	sessions, joins, streams, flows atomic.Int64 // now open

	started, takenOver, violations atomic.Uint64
	ended                          [standby.Superseded + 1]atomic.Uint64
	verdicts                       [join.Answer + 1]atomic.Uint64
	streamsOpened                  atomic.Uint64
	resets                         [session.NumReasons]atomic.Uint64
	shed                           atomic.Uint64
	hellosDropped, junk            atomic.Uint64
	steered                        atomic.Uint64 // of packetsOut
	packetsIn, packetsOut          atomic.Uint64
	bytesUp, bytesDown             atomic.Uint64

	bitsPerSecond atomic.Int64
	// The last reading of measureRate, which alone uses them.
	measuredAt    session.Time
	measuredBytes uint64
}

func (s *stats) countReset(reason session.Reason) { s.resets[reason].Add(1) }

func (s *stats) measureRate(now session.Time) {
	bytes := s.bytesUp.Load() + s.bytesDown.Load()
	s.bitsPerSecond.Store(int64(8 * float64(bytes-s.measuredBytes) / (now - s.measuredAt).Seconds()))
	s.measuredAt, s.measuredBytes = now, bytes
}

// census holds the counts that take a walk through the table.
type census struct {
	endedCharge int64 // what the ended take of the quota for copies

	copies, ended int
	last          int // of the copies
	// Of the live sessions:
	waiting     int // with no delivering carrier
	unprotected int // with no standby that the client knows of
	busy        int // with an unfinished stream
	awaited     int // with one that the exit lingers for
}

func (x *Exit) census() (c census) {
	now := x.now()
	x.sessions.each(func(e *entry) {
		s := e.live
		if s == nil {
			if e.ledger.Role() == standby.Copy && now < e.ledger.Expiry() {
				c.copies++
				if e.last {
					c.last++
				}
			} else {
				c.ended++
				c.endedCharge += e.charge.bytes
			}
			return
		}
		if !s.core.Delivering() {
			c.waiting++
		}
		if !e.ledger.Protected() {
			c.unprotected++
		}
		if s.hasStream((*stream).busy) {
			c.busy++
		}
		if x.lingering.Load() && s.hasStream(func(st *stream) bool { return st.awaited && st.busy() }) {
			c.awaited++
		}
	})
	return c
}

// load is the exit's line in the fleet's status.
func (x *Exit) load() directory.Load {
	olders := x.family.total()
	sessions := x.stats.sessions.Load() + olders.Sessions
	if x.stopping() { // it is not empty while a client may still take over here
		sessions += int64(x.census().last)
	}
	release, older := x.cfg.Process.Releases()
	load := directory.Load{
		Release: release, Older: older,
		Sessions: int(sessions), Carriers: int(x.stats.joins.Load()),
		BitsPerSecond: x.stats.bitsPerSecond.Load() + olders.Bits, MemoryBytes: x.memory.used(),
		Fullness: min(1, max(float64(x.memory.pressure()/admission.NewSessions), float64(sessions)/float64(x.capacity()))),
		Draining: x.stopping(), Shares: x.shares.Notable(), Pending: *x.settings.pending.Load(),
	}
	select {
	case <-x.started:
		load.Trunkless = x.trunks == nil || x.trunks.Stats().Trunks == 0
		if err := x.egress.PortsFault(); err != nil {
			load.DiskFault = err.Error()
		}
	default:
	}
	return load
}

func (x *Exit) report(r metrics.Report) {
	s, m, c := &x.stats, x.memory, x.census()
	r.Gauge("exit_sessions", "Sessions of which this exit is the primary.", float64(s.sessions.Load()))
	r.Gauge("exit_older_sessions", "Sessions that are still in older processes, after an upgrade.", float64(x.family.total().Sessions))
	r.Gauge("exit_sessions_waiting", "Sessions with no delivering carrier.", float64(c.waiting))
	r.Gauge("exit_sessions_unprotected", "Sessions with no standby, in which nothing is being confirmed.", float64(c.unprotected))
	r.Gauge("exit_standby_copies", "Sessions for which this exit holds a copy.", float64(c.copies))
	r.Gauge("exit_tombstones", "Ended sessions that this exit remembers.", float64(c.ended))
	r.Gauge("exit_joins", "Carriers joined to sessions.", float64(s.joins.Load()))
	r.Gauge("exit_streams", "Open connections to destinations.", float64(s.streams.Load()))
	r.Gauge("exit_flows", "Open UDP flows.", float64(s.flows.Load()))
	r.Gauge("exit_peers", "Other exits with a live link.", float64(len(x.mesh.Peers())))
	r.Gauge("exit_bulk_rest_seconds", "How long downloads wait for each turn, for want of CPU.", x.loop.SpareWait().Seconds())
	var overloaded float64
	if x.overloaded(x.now()) {
		overloaded = 1
	}
	r.Gauge("exit_swamped", "1 while even urgent work waits for CPU, and clients are told to slow down.", overloaded)
	x.reportDisguises(r)
	r.Gauge("exit_hello_queue", "Hellos waiting for an answer.", float64(int(x.hellos.unread.Used())+x.hellos.deferred.count()))

	r.Gauge("exit_memory_budget_bytes", "The memory budget.", float64(m.total))
	r.Gauge("exit_memory_floor_bytes", "Memory granted to sessions, streams and flows for existing.", float64(m.floors.Load()))
	r.Gauge("exit_memory_loan_bytes", "Memory lent on top of the floors.", float64(m.loans.Used()))
	r.Gauge("exit_memory_kernel_bytes", "The part of floors and loans granted to socket buffers.", float64(m.kernel.Load()))
	r.Gauge("exit_pressure", "The share in use of floors or descriptors, whichever is scarcer.", float64(m.pressure()))

	const opened = "Sessions opened, by how."
	r.Counter("exit_sessions_opened_total", opened, s.started.Load(), "how", "start")
	r.Counter("exit_sessions_opened_total", opened, s.takenOver.Load(), "how", "takeover")
	for cause, name := range [...]string{standby.Closed: "closed", standby.Expired: "expired", standby.Superseded: "superseded"} {
		r.Counter("exit_sessions_ended_total", "Sessions ended, by cause.", s.ended[cause].Load(), "cause", name)
	}
	for v := range s.verdicts {
		r.Counter("exit_hellos_total", "Hellos answered, by verdict.", s.verdicts[v].Load(), "verdict", join.Verdict(v).String())
	}
	for reason := range s.resets {
		if n := s.resets[reason].Load(); n > 0 {
			r.Counter("exit_stream_resets_total", "Streams reset, by reason.", n, "reason", session.Reason(reason).String())
		}
	}
	r.Counter("exit_sessions_shed_total", "Sessions asked to move for want of CPU, memory, descriptors or ports.", s.shed.Load())
	r.Counter("exit_streams_opened_total", "Streams that clients opened.", s.streamsOpened.Load())
	r.Counter("exit_hellos_dropped_total", "Hellos that found the queue full, came too fast, or that their clients stopped repeating while they waited.", s.hellosDropped.Load())
	r.Counter("exit_protocol_violations_total", "Sessions dropped for breaking the protocol.", s.violations.Load())
	r.Counter("exit_junk_packets_total", "Packets that were malformed, forged or repeated.", s.junk.Load())
	r.Counter("exit_stray_datagrams_total", "Datagrams dropped because they were meant for an earlier flow on the same port.", x.egress.Strays())
	const packets, payload = "Session packets.", "Bytes of streams and datagrams."
	r.Counter("exit_packets_total", packets, s.packetsIn.Load(), "direction", "up")
	r.Counter("exit_packets_total", packets, s.packetsOut.Load(), "direction", "down")
	r.Counter("exit_steered_packets_total", "Packets for tls carriers that the exit paced, by their relays' reports.", s.steered.Load())
	r.Counter("exit_payload_bytes_total", payload, s.bytesUp.Load(), "direction", "up")
	r.Counter("exit_payload_bytes_total", payload, s.bytesDown.Load(), "direction", "down")
	x.trunks.Stats().Report(r)
}
