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
	go p.lead(l, string(release), told)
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
	for _, f := range p.postponed {
		f()
	}
	p.postponed = nil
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
			l := NewLink(conn)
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

// lead serves an older process until it ends, or turns to a new head. If told has
// room it gets one value: what the process's kindTold said, or -1 if it ended first.
func (p *Process) lead(l *Link, release string, told chan<- int) {
	tell := func(others int) {
		select {
		case told <- others:
		default:
		}
		told = nil
	}
	defer tell(-1)
	e, moved := &elder{release, make(chan bool, 1)}, false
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
		switch {
		case kind >= FirstKind:
			err = h.Handle(kind, body)
		case kind == kindTold:
			err = Decode(body, tell)
		case kind == kindMoved:
			moved = true
		}
		if err != nil {
			p.cfg.Log.Error("cannot understand an older process", "release", release, "error", fmt.Errorf("frame %d: %w", kind, err))
			break
		}
	}
	p.mu.Lock()
	delete(p.older, l)
	p.mu.Unlock()
	h.Ended(moved)
	e.moved <- moved
	l.Close()
}

// dismissOlder sends the older processes to the successor, and returns how many it is to expect.
func (p *Process) dismissOlder() (n int) {
	p.mu.Lock()
	var waits []chan bool
	for l, e := range p.older {
		l.Send(kindRejoin, nil)
		waits = append(waits, e.moved)
	}
	p.mu.Unlock()
	limit := time.After(olderWait)
	for i, wait := range waits {
		select {
		case moved := <-wait:
			if moved {
				n++
			}
		case <-limit:
			return n + len(waits) - i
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
	p.head = NewLink(conn)
	p.head.Send(kindFollow, []byte(p.cfg.Release))
	h := p.node.Follow(p.head)
	p.head.SendJSON(kindTold, 0)
	old.Send(kindMoved, nil)
	old.Close()
	return p.head, h, nil
}
