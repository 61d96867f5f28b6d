package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/standby"
)

const (
	// maxBacklog is far above what a live peer lets build up, since a session
	// has one record in flight at a time.
	maxBacklog = 16 << 20
	// writeGap delays confirms, for which no request waits. Each write wakes a
	// thread at both ends.
	writeGap = 3 * time.Millisecond
	// keptBuffer is the largest buffer that outlives the burst that needed it.
	keptBuffer = 64 << 10
)

var errClosedByPeer = errors.New("closed by the peer")

type link struct {
	conn  *tls.Conn
	in    *bufio.Reader
	peer  standby.Peer
	card  []byte
	vigil bool // the peer has asked for that, and it is no link

	status atomic.Pointer[Status]
	silent atomic.Int32 // heartbeats since the peer was last heard

	wake      chan struct{}
	done      chan struct{}
	closeOnce sync.Once

	mu  sync.Mutex
	out []byte // frames not yet written
}

// greet completes the TLS handshake and exchanges greetings. On error it
// closes conn.
func (m *Mesh) greet(ctx context.Context, conn *tls.Conn) (*link, error) {
	return m.hear(ctx, conn, appendFrame(nil, frameGreeting, m.greeting().append))
}

func (m *Mesh) greeting() *greeting {
	return &greeting{boot: m.cfg.Self.Boot, zone: m.cfg.Self.Zone, card: m.cfg.Identity.Certificate, status: *m.status.Load()}
}

// hear is greet with what to say first, which may be nothing.
func (m *Mesh) hear(ctx context.Context, conn *tls.Conn, ours []byte) (_ *link, err error) {
	l := &link{conn: conn, in: bufio.NewReader(conn), wake: make(chan struct{}, 1), done: make(chan struct{})}
	defer context.AfterFunc(ctx, l.close)()
	defer func() {
		if err != nil {
			l.close()
		}
	}()
	if err := conn.SetDeadline(time.Now().Add(greetTimeout)); err != nil {
		return nil, err
	}
	if _, err := conn.Write(ours); err != nil {
		return nil, err
	}
	kind, body, err := readFrame(l.in, nil)
	if err != nil {
		return nil, err
	}
	theirs, ok := parseGreeting(body)
	_, id := fleet.PeerOf(conn.ConnectionState())
	if kind == frameGreeting && len(body) > 0 && body[0] != version {
		m.warnOfVersion.Do(func() {
			m.cfg.Log.Warn("cannot link to an exit that runs another release; upgrade both", "exit", id, "its_version", body[0], "version", version)
		})
	}
	card, _ := m.cfg.Identity.Authority.VerifyCertificate(theirs.card, fleet.RoleExit)
	l.vigil = kind == frameVigil
	if kind != frameGreeting && !l.vigil || !ok || card.ID != id || id == m.cfg.Self.ID || m.cfg.Retired(id) {
		return nil, errors.New("unacceptable greeting")
	}
	l.peer, l.card = standby.Peer{ID: id, Zone: theirs.zone, Boot: theirs.boot}, theirs.card
	l.status.Store(&theirs.status)
	return l, conn.SetDeadline(time.Time{})
}

func (l *link) waitsForPeer() bool {
	c, ok := l.conn.NetConn().(*waitingConn)
	return !ok || c.waitsForPeer()
}

// close skips TLS's own farewell, which would wait for a paused peer.
func (l *link) close() {
	l.closeOnce.Do(func() {
		close(l.done)
		l.conn.NetConn().Close()
	})
}

// abort is close with a reset, since a FIN would tell the peer that this process has ended.
func (l *link) abort() {
	l.forbidFIN()
	l.close()
}

// forbidFIN has the connection end with a reset, even if the process is killed.
func (l *link) forbidFIN() {
	if c, ok := l.conn.NetConn().(*waitingConn); ok {
		if tcp, ok := c.Conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // it fails only if the link is closed already
		}
	}
}

func (l *link) send(kind frameKind, body func([]byte) []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.out) > maxBacklog {
		l.abort()
		return
	}
	l.out = appendFrame(l.out, kind, body)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// write sends in one piece what was queued during the last write, or while the
// exit is busy, during the pause that follows it.
func (l *link) write(busy func() bool) {
	var batch []byte
	var wrote time.Time
	for {
		select {
		case <-l.done:
			return
		case <-l.wake:
		}
		if busy != nil && busy() {
			time.Sleep(writeGap - time.Since(wrote))
		}
		l.mu.Lock()
		batch, l.out = l.out, recycle(batch)
		l.mu.Unlock()
		if _, err := l.conn.Write(batch); err != nil {
			l.close()
		}
		wrote = time.Now()
	}
}

func recycle(buf []byte) []byte {
	if cap(buf) > keptBuffer {
		return nil
	}
	return buf[:0]
}

func (m *Mesh) read(l *link) error {
	var buf []byte
	for {
		kind, body, err := readFrame(l.in, recycle(buf))
		if errors.Is(err, io.EOF) {
			return errClosedByPeer
		} else if err != nil {
			return err
		}
		buf = body
		l.silent.Store(0)
		switch kind {
		case frameStatus:
			s, ok := parseStatus(body)
			if !ok {
				return errors.New("malformed status")
			}
			if old := l.status.Swap(&s); old.Draining != s.Draining || old.Unreached != s.Unreached {
				m.update(func(map[uint16]*link) {})
			}
		case frameMessage, frameDeposit:
			msg, err := standby.ParseMessage(body)
			if err != nil {
				return err
			}
			m.cfg.Received(l.peer.ID, &msg)
		case frameTips:
			m.cfg.Tips(l.peer.ID, body)
		case frameDoubt:
			m.doubted.Store(true)
		case frameMachine:
			ranges, ok := parseMachine(body)
			if !ok {
				return errors.New("malformed addresses")
			}
			m.cfg.Machine(l.peer.ID, ranges)
		}
	}
}
