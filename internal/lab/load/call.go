package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/traffic"
)

// askFor is how long a finished call asks for the origin's final figures. If
// none come, the last that did come stand, which can only understate.
const askFor = 3 * time.Second

// Call talks with the origin for d: 50 datagrams a second, of 160 bytes, each way.
func (u *User) Call(ctx context.Context, d time.Duration) error {
	if d/traffic.PacketInterval > time.Duration(traffic.MaxPackets) {
		return fmt.Errorf("a call of %v is longer than the limit of a day", d)
	}
	p := traffic.Packet{ID: traffic.NewID(), Count: uint32(d / traffic.PacketInterval), OneWay: u.OneWay}
	start := time.Now()
	dialing, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	conn, err := u.Dial(dialing, "udp", u.Origin)
	if err != nil {
		if ctx.Err() == nil {
			u.Stats.addCall(int64(p.Count), traffic.Heard{}, traffic.Heard{})
			u.Stats.addError(err)
		}
		return err
	}

	l := &listener{stats: u.Stats, id: p.ID, final: make(chan struct{})}
	var listening sync.WaitGroup
	listening.Go(func() { l.listen(conn) })

	// Packets are dated by the schedule, so one that a blocked Write or a slow
	// dial holds up is late.
	for ; p.Number < p.Count; p.Number++ {
		p.Sent = start.Add(time.Duration(p.Number) * traffic.PacketInterval)
		if !sleepUntil(ctx, p.Sent) {
			break
		}
		_ = conn.SetWriteDeadline(time.Now().Add(askFor))
		_, _ = conn.Write(p.Encode(history.App)) // a failure shows as loss
		u.Stats.addCall(1, traffic.Heard{}, traffic.Heard{})
	}
	// The question must not overtake packets that can still be on time.
	if sleepUntil(ctx, time.Now().Add(u.OneWay+traffic.Slack)) {
		l.ask(ctx, conn, p)
	}
	conn.Close()
	listening.Wait()
	u.History.Add(history.Record{Client: u.Name, Datagrams: l.down.Account(history.App, p.ID, start, p.Number)})
	return context.Cause(ctx)
}

// A listener is the receiving half of a call.
type listener struct {
	stats *Stats
	id    uint64
	final chan struct{} // closed when the origin's final figures have come
	down  traffic.Tally
	up    traffic.Heard // the most that the origin has reported
}

func (l *listener) listen(conn net.Conn) {
	gotFinal := sync.OnceFunc(func() { close(l.final) })
	buf := make([]byte, 2*traffic.PacketSize) // room to see that one is too long
	for {
		n, err := conn.Read(buf)
		if errors.Is(err, syscall.ECONNREFUSED) {
			continue // an ICMP error, about one packet only
		} else if err != nil {
			return
		}
		up, down := l.up, l.down.Heard
		if p, intact := traffic.DecodePacket(buf[:n], history.Dest); !intact || p.ID != l.id {
			l.down.Wrong++
		} else {
			l.up = traffic.Heard{
				Received: max(up.Received, p.Heard.Received), OnTime: max(up.OnTime, p.Heard.OnTime),
				Duplicates: max(up.Duplicates, p.Heard.Duplicates), Wrong: max(up.Wrong, p.Heard.Wrong),
			}
			if p.Number < p.Count {
				l.down.Add(p, time.Now())
			} else {
				gotFinal()
			}
		}
		l.stats.addCall(0, gain(up, l.up), gain(down, l.down.Heard))
	}
}

func gain(from, to traffic.Heard) traffic.Heard {
	return traffic.Heard{
		Received: to.Received - from.Received, OnTime: to.OnTime - from.OnTime,
		Duplicates: to.Duplicates - from.Duplicates, Wrong: to.Wrong - from.Wrong,
	}
}

func (l *listener) ask(ctx context.Context, conn net.Conn, question traffic.Packet) {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	_ = conn.SetWriteDeadline(time.Now().Add(askFor))
	for {
		_, _ = conn.Write(question.Encode(history.App))
		select {
		case <-time.After(5 * traffic.PacketInterval):
		case <-l.final:
			return
		case <-ctx.Done():
			return
		}
	}
}
