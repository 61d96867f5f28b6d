package session

import (
	"errors"
	"fmt"
	"time"

	"larchway.example/larchway/internal/session/stream"
	"larchway.example/larchway/internal/session/wire"
)

var (
	errNested       = errors.New("frame that a repair block may not hold")
	errManyReceipts = errors.New("more receipts than paths")
)

// arrival is what handling one packet's frames found.
type arrival struct {
	via           *path
	asks, content bool
	hint          wire.Hint
	receipts      int
	left          Time // the earliest that it can have left the peer; only a receipt tells
	refused       bool // a frame found no room, so the packet gets no receipt
}

// rateLife is a silence so long that the link which set the rate may be gone.
const rateLife = KeepAlive + 5*time.Second

// HandlePacket takes a packet that the join has authenticated and seen for the
// first time. It does not keep p. An error means that the peer broke the
// protocol, and the session should be dropped.
func (s *Session) HandlePacket(now Time, id PathID, number uint64, packet []byte) error {
	s.now = now
	p := s.path(id)
	if p == nil || p.closed {
		return nil
	}
	p.health.Heard(len(packet), now)
	s.countMissed(p, number)
	if now > s.heardAt+rateLife && !s.allFreeze {
		s.control.Forget(now, s.congestion.bare.Value())
	}
	gap := Never
	if number == p.arrived.Next() {
		gap = now - p.heardAt
	}
	p.heardAt, s.heardAt = now, now
	for _, u := range s.uplinks {
		u.throughBefore = u.throughAt
	}
	p.bytesReceived += uint64(len(packet))
	if p.SelfPaced {
		p.pipe.received.Add(s.now, len(packet))
	}

	a, events := arrival{via: p}, s.events.Len()
	if err := s.handleFrames(packet, &a, false); err != nil {
		return fmt.Errorf("session: %w", err)
	}
	if p.Resends && a.receipts > 0 {
		s.dropLateDatagrams(events)
	}
	s.takeHint(p, a.hint, len(packet), gap)
	p.health.RoundTrip(a.left)
	if !a.refused {
		p.arrived.Add(now, number)
	}
	if (a.asks || a.content) && !p.closed && p.arrived.Next() > 0 {
		s.asked(p, a.content, a.asks)
		p.probed = p.probed || a.asks && s.config.Role == Exit
	}
	s.heardIdle = s.saving || now-max(s.activeAt, s.copiedAt) >= idleAfter-expiryMargin
	s.reviewPaths()
	s.tidySoon()
	return nil
}

// countMissed measures loss on the way here, by the gaps in p's numbers. A long
// gap is an outage, and counts as a short one.
func (s *Session) countMissed(p *path, number uint64) {
	const longestGap, memory = 8, 200
	if next := p.arrived.Next(); !p.Resends && number >= next && !s.Congested() {
		gap := float64(min(number-next, longestGap))
		s.route.missed.Add(gap/(gap+1), gap+1, memory)
	}
}

// handleFrames handles a packet, or with inBlock the frames of a source symbol.
func (s *Session) handleFrames(frames []byte, a *arrival, inBlock bool) error {
	r := wire.NewReader(frames)
	for t := r.Next(); t != wire.TypePadding; t = r.Next() {
		var err error
		switch t {
		case wire.TypePing:
			a.asks = true
		case wire.TypeReceipt, wire.TypeRepaired, wire.TypeSource, wire.TypeRepair, wire.TypeSliding:
			if inBlock {
				return errNested
			}
			err = s.handleOuter(t, &r, a)
		default:
			a.content = true
			err = s.handleContent(t, &r)
		}
		if errors.Is(err, stream.ErrNoRoom) {
			a.refused, err = true, nil
		}
		if err = errors.Join(r.Err(), err); err != nil {
			return err
		}
	}
	a.hint = r.Hint()
	return r.Err()
}

func (s *Session) handleOuter(t wire.Type, r *wire.Reader, a *arrival) error {
	switch t {
	case wire.TypeReceipt:
		// Each can cost a walk over a path's whole ledger.
		a.receipts++
		if a.receipts > maxPaths {
			return errManyReceipts
		}
		if f := r.Receipt(); r.Err() == nil {
			if left := s.departure(a.via, &f); f.Path != noPath {
				a.left = max(a.left, left)
			}
			return s.handleReceipt(&f)
		}
	case wire.TypeRepaired:
		if f := r.Repaired(); r.Err() == nil {
			s.handleRepaired(f)
		}
	case wire.TypeSliding:
		if f := r.Sliding(); r.Err() == nil {
			a.content = true
			return s.handleSliding(f)
		}
	default:
		if f := r.Symbol(); r.Err() == nil {
			a.content = true
			return s.handleSymbol(f, a)
		}
	}
	return nil
}

func (s *Session) handleSymbol(f wire.Symbol, a *arrival) error {
	if f.Count == 0 {
		if err := s.handleFrames(f.Bytes, a, true); err != nil {
			return err
		}
		if a.refused {
			s.decoder.Refuse(s.now, f.Block)
			return nil
		}
	}
	var broken error
	err := s.decoder.Add(s.now, f, func(frames []byte) bool {
		var rebuilt arrival
		broken = errors.Join(broken, s.handleFrames(frames, &rebuilt, true))
		s.answer.repairedTo = s.now + 200*time.Millisecond
		return !rebuilt.refused
	})
	return errors.Join(err, broken)
}

func (s *Session) handleContent(t wire.Type, r *wire.Reader) error {
	switch t {
	case wire.TypeData, wire.TypeDataEnd:
		if f := r.Data(t); r.Err() == nil {
			return s.handleData(f)
		}
	case wire.TypeOpen:
		if f := r.Open(); r.Err() == nil {
			return s.handleOpen(f)
		}
	case wire.TypeWindow:
		if f := r.Window(); r.Err() == nil {
			return s.handleWindow(f)
		}
	case wire.TypeReset:
		if f := r.Reset(); r.Err() == nil {
			return s.handleReset(f)
		}
	case wire.TypeStreamLimit:
		if limit := r.Integer(); s.config.Role == Client {
			s.streamLimit.offered = max(s.streamLimit.offered, StreamID(limit))
		}
	case wire.TypeDatagram:
		if f := r.Datagram(); r.Err() == nil {
			return s.handlePiece(f)
		}
	case wire.TypeFlowClosed:
		if flow := r.Integer(); r.Err() == nil {
			s.handleFlowClosed(FlowID(flow))
		}
	case wire.TypeNote:
		if f := r.Note(); r.Err() == nil {
			return s.handleNote(f)
		}
	case wire.TypePath:
		if f := r.Path(); r.Err() == nil {
			s.handlePathVerdict(f)
		}
	default:
		return fmt.Errorf("unknown frame type %d", t)
	}
	return nil
}
