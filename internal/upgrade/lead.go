package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"
)

// takeOver is a successor's part in an upgrade.
func (p *Process) takeOver() error {
	l := p.predecessor
	l.Send(kindReady, []byte(p.node.Identity()))
	kind, release, err := l.read()
	if err != nil || kind != kindFollow {
		return errors.New("the running process did not hand over")
	}
	p.predecessor = nil
	told := make(chan int, maxOlder+1)
	go func() {
		p.lead(l, string(release), told)
		told <- -1
	}()
	others := <-told
	if others < 0 {
		return errors.New("the running process ended as it handed over")
	}
	go p.accept(told)
	// A packet for an older process that has yet to speak would be answered as a stranger's.
	for limit := time.After(olderWait); others > 0; others-- {
		select {
		case <-told:
		case <-limit:
			others = 0
		}
	}
	p.sockets.Release()
	p.mu.Lock()
	p.serving = true
	p.mu.Unlock()
	l.Send(kindServing, nil)
	p.cfg.Log.Info("took over", "pid", os.Getpid(), "release", p.cfg.Release)
	return nil
}

// accept serves the control socket: operators, and older processes that rejoin.
func (p *Process) accept(told chan<- int) {
	for {
		conn, err := p.control.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors
			continue
		}
		go func() {
			l := newLink(conn)
			defer l.Close()
			switch kind, body, _ := l.read(); kind {
			case kindFollow:
				p.lead(l, string(body), told)
			case kindRequest:
				_ = Decode(body, func(r Request) { l.SendJSON(kindResult, p.obey(r)) })
			}
		}()
	}
}

// lead serves an older process until it ends, or turns to a new head.
func (p *Process) lead(l *Link, release string, told chan<- int) {
	e := &elder{release: release, gone: make(chan struct{})}
	p.mu.Lock()
	p.older[l] = e
	node := p.node
	p.mu.Unlock()
	if node == nil {
		return // this process is ending
	}
	if p.ctx.Err() != nil {
		l.Send(kindFinish, nil)
	}
	h := node.Lead(l)
	kind, body, err := l.read()
	for ; err == nil; kind, body, err = l.read() {
		if kind >= FirstKind {
			err = h.Handle(kind, body)
		} else if kind == kindTold {
			err = Decode(body, func(others int) {
				select {
				case told <- others:
				default:
				}
			})
		}
		if err != nil {
			p.cfg.Log.Error("cannot understand an older process", "release", release, "error", fmt.Errorf("frame %d: %w", kind, err))
			break
		}
	}
	p.mu.Lock()
	delete(p.older, l)
	moved := e.moved
	p.mu.Unlock()
	h.Ended(moved)
	close(e.gone)
	l.Close()
}

// dismissOlder sends the older processes to the successor, and returns how many have gone.
func (p *Process) dismissOlder() (n int) {
	p.mu.Lock()
	var waits []chan struct{}
	for l, e := range p.older {
		l.Send(kindRejoin, nil)
		waits, e.moved = append(waits, e.gone), true
	}
	p.mu.Unlock()
	limit := time.After(olderWait)
	for _, gone := range waits {
		select {
		case <-gone:
			n++
		case <-limit:
			return len(waits)
		}
	}
	return n
}

// follow takes the head's frames, and those of any later head. It tells served
// when the first has begun to serve, or has failed to.
func (p *Process) follow(node Node, l *Link, h Handler, served chan<- error) {
	report := func(err error) {
		select {
		case served <- err:
		default:
		}
	}
	for {
		kind, body, err := l.read()
		switch {
		case err != nil:
		case kind == kindServing:
			report(nil)
		case kind == kindFinish:
			p.finish()
		case kind == kindRejoin:
			l, h, err = p.rejoin(l)
		case kind >= FirstKind:
			err = h(kind, body)
		}
		if err != nil {
			if !errors.Is(err, net.ErrClosed) && !errors.Is(err, io.EOF) {
				p.cfg.Log.Error("lost the node's newest process", "error", err)
			}
			report(err)
			node.Close()
			return
		}
	}
}

// rejoin turns to a new head.
func (p *Process) rejoin(old *Link) (*Link, Handler, error) {
	conn, err := dial(p.cfg.StateDir)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil || p.node == nil {
		return nil, nil, cmp.Or(err, net.ErrClosed)
	}
	p.head = newLink(conn)
	p.head.Send(kindFollow, []byte(p.cfg.Release))
	h := p.node.Follow(p.head)
	p.head.SendJSON(kindTold, 0)
	old.Close()
	return p.head, h, nil
}
