package sim

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/exit"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/session"
)

// A destination stands for an egress.TCP and the server behind it. The server
// has bytes as soon as the exit writes them, and the exit learns so a round
// trip later: the widest gap between what arrived and what is known to have.
type destination struct {
	start  time.Time // when its exit dialled it
	stream *stream
	exit   *exitRun
	tunnel egress.Tunnel
	rtt    time.Duration

	sent, acked egress.Delivery // what the server has, and what the exit knows of that
	connected   bool
	waking      bool // a pump is scheduled
	gotFIN      bool
	ending      bool // its fate is decided, and no more bytes move
	closed      bool
}

// Connect implements exit.Egress.
func (r *exitRun) Connect(to dest.Addr, tunnel egress.Tunnel) exit.Connection {
	w := r.w
	s := w.streams[must(strconv.Atoi(strings.TrimSuffix(to.Name, streamDomain)))-1]
	d := &destination{start: r.w.Wall(), stream: s, exit: r, tunnel: tunnel, rtt: w.between(time.Millisecond, w.destRTT)}
	r.connections = append(r.connections, d)
	s.Opens++
	if s.Opens > 1 {
		w.Broke("P3.once: %v reached its destination twice", s)
		return d
	}
	s.dest = d
	r.after(d.rtt, func() {
		d.connected = !d.ending
		if d.connected {
			tunnel.Widen()
		}
		s.Origin.Attach(d, d.acknowledgeSoon)
		s.Origin.Pump()
	})
	return d
}

func (d *destination) acknowledgeSoon() {
	origin := &d.stream.Origin
	sent := egress.Delivery{Bytes: origin.Read, End: origin.EOF, Exact: origin.EOF}
	if sent == d.sent {
		return
	}
	d.sent = sent
	d.exit.after(d.rtt, func() {
		if d.closed {
			return
		}
		d.acked = sent
		if !d.ending {
			d.tunnel.Progress(sent)
			d.finishIfWhole()
		}
	})
}

func (d *destination) finishIfWhole() {
	if d.acked.End && d.gotFIN && !d.ending {
		d.tunnel.Finished(d.Cut())
	}
}

// refuse makes the server reset the connection.
func (d *destination) refuse() {
	d.exit.do(func() {
		if d.connected && !d.ending && (!d.gotFIN || !d.stream.Origin.EOF) {
			d.stream.Origin.Aborted = true
			d.tunnel.Reset(session.ReasonDestinationReset, d.Cut())
		}
	})
}

// These implement model.Pipe for the server.

// stalled reports whether no bytes can move just now.
func (d *destination) stalled() bool {
	if d.exit.paused {
		d.Readable()
	}
	return d.ending || !d.exit.running()
}

func (d *destination) Room() int {
	if d.stalled() {
		return 0
	}
	return d.tunnel.Room()
}

func (d *destination) Write(_ session.Time, p []byte) (int, error) { return len(p), d.tunnel.Write(p) }

func (d *destination) CloseWrite(session.Time) {
	if !d.stalled() && !d.gotFIN {
		d.gotFIN = true
		d.tunnel.CloseWrite()
		d.finishIfWhole()
	}
}

func (d *destination) Read(_ session.Time, p []byte) (int, error) {
	if d.stalled() {
		return 0, nil
	}
	return d.tunnel.Read(p)
}

// These implement exit.Connection, and so must not call the tunnel.

func (*destination) Serve(session.Time) session.Time { return session.Never }

func (d *destination) Writable() { d.Readable() }

func (d *destination) Readable() {
	if !d.waking {
		d.waking = true
		d.exit.after(0, func() {
			d.waking = false
			d.stream.Origin.Pump()
		})
	}
}

func (d *destination) Abort(reason session.Reason) bool {
	if d.ending {
		return false
	}
	d.ending = true
	d.exit.after(d.exit.w.between(0, 2*d.rtt), func() { d.tunnel.Reset(reason, d.Cut()) })
	return true
}

func (d *destination) Cut() egress.Delivery {
	s := d.stream
	if !d.closed {
		d.ending, d.closed = true, true
		d.exit.connections = slices.DeleteFunc(d.exit.connections, func(o *destination) bool { return o == d })
		account := s.account(history.Dest, &s.Origin, d.gotFIN)
		account.Start, account.Silences = d.start, s.heldBack
		s.w.record(history.Record{Stream: account})
	}
	return egress.Delivery{Bytes: d.acked.Bytes, End: d.acked.End, Exact: d.acked.Bytes == s.Origin.Read}
}

// An echo is a UDP destination that returns what it gets.
type echo struct {
	exit   *exitRun
	owner  egress.FlowOwner
	closed bool
}

// HasIPv6 implements exit.Egress.
func (r *exitRun) HasIPv6() bool { return true }

// NewFlow implements exit.Egress.
func (r *exitRun) NewFlow(owner egress.FlowOwner) exit.Association {
	return &echo{exit: r, owner: owner}
}

// RunOutOfPorts has it refuse every UDP flow.
func (e Exit) RunOutOfPorts() { e.x.hasNoPorts = true }

func (e *echo) Send(_ session.Time, to dest.Addr, p []byte) {
	if e.Refused() {
		return
	}
	reply := append(to.Append(nil), p...)
	e.exit.after(10*time.Millisecond, func() {
		if !e.closed {
			e.owner.Deliver(reply)
		}
	})
}

func (*echo) Serve(session.Time) session.Time { return session.Never }
func (e *echo) Refused() bool                 { return e.exit.host.hasNoPorts }
func (e *echo) Portless() bool                { return e.Refused() }
func (*echo) Sending() bool                   { return false }
func (e *echo) Close()                        { e.closed = true }

func (*exitRun) SparesPorts(fleet.AccountID) bool { return true }
