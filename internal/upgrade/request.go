package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
)

// ErrTooMany refuses an upgrade that would leave one more older process than a node may have.
var ErrTooMany = fmt.Errorf("%d older processes are still at work, which is the limit; --finish ends them", maxOlder)

// A Request is what an operator wants of a running node.
type Request struct {
	// Binary, if set, is the absolute path of the program to change to.
	Binary string `json:"binary,omitempty"`
	// Finish has the older processes drain, as they would for SIGTERM.
	Finish bool `json:"finish,omitempty"`
}

// A Result is what came of a Request.
type Result struct {
	From  string `json:"from"`  // the release that was the head
	Older int    `json:"older"` // how many processes were behind it
	Error string `json:"error,omitempty"`
}

// Ask makes a request of the node that runs with a state folder, and waits for its outcome.
func Ask(ctx context.Context, stateDir string, r Request) (result Result, err error) {
	conn, err := dial(stateDir)
	if err != nil {
		return result, err
	}
	l := NewLink(conn)
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	l.SendJSON(kindRequest, r)
	_, body, err := l.read()
	if err != nil {
		return result, fmt.Errorf("the node did not answer: %w", err)
	}
	if err := Decode(body, func(r Result) { result = r }); err != nil || result.Error == "" {
		return result, err
	}
	return result, errors.New(result.Error)
}

func (p *Process) obey(r Request) (result Result) {
	own, older := p.Releases()
	result = Result{From: own, Older: len(older)}
	if r.Finish {
		p.finishOlder()
	}
	if r.Binary == "" {
		return result
	}
	if err := p.upgrade(r.Binary); err != nil {
		p.cfg.Log.Warn("the upgrade failed", "error", err)
		result.Error = err.Error()
	}
	return result
}

// upgrade is the head's part in one.
func (p *Process) upgrade(binary string) error {
	if !p.upgrading.TryLock() {
		return errors.New("the node is being upgraded already")
	}
	defer p.upgrading.Unlock()
	p.mu.Lock()
	leads, older := p.serving && p.head == nil, len(p.older)
	p.mu.Unlock()
	switch {
	case !leads:
		return errors.New("the node is being upgraded already")
	case p.ctx.Err() != nil:
		return errors.New("the node is stopping")
	case older >= maxOlder:
		return ErrTooMany
	}

	p.node.Prepare()
	l, err := p.startSuccessor(binary)
	if err != nil {
		p.node.Abandon()
		return fmt.Errorf("%s did not start, and the node runs on as it was: %w", binary, err)
	}

	began := time.Now()
	p.sockets.Yield()
	p.control.Close()
	others := p.dismissOlder()
	p.mu.Lock()
	p.head = l
	p.mu.Unlock()
	l.Send(kindFollow, []byte(p.cfg.Release))
	p.node.Yield(l)
	h := p.node.Follow(l)
	l.SendJSON(kindTold, others)
	served := make(chan error, 1)
	go p.follow(p.node, l, h, served)
	if err := <-served; err != nil {
		return fmt.Errorf("%s ended as it took over, and so does the node: %w", binary, err)
	}
	p.cfg.Log.Info("handed over", "pid", os.Getpid(), "release", p.cfg.Release, "pause", time.Since(began))
	return nil
}

// startSuccessor returns the link to a process that is ready to take over.
func (p *Process) startSuccessor(binary string) (*Link, error) {
	l, child, err := p.spawn(binary)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(p.ctx, startLimit, fmt.Errorf("it was not ready within %v", startLimit))
	defer cancel()
	waiting := context.AfterFunc(ctx, l.Close)
	kind, body, readErr := l.read()
	switch want := p.node.Identity(); {
	case !waiting():
		err = context.Cause(ctx)
	case kind == kindFailed:
		err = errors.New(string(body))
	case readErr != nil || kind != kindReady:
	case string(body) != want:
		err = fmt.Errorf("the node is %s, and its file now says %s; that needs a restart", want, body)
	default:
		go func() { _ = child.Wait() }() // or it would stay a zombie
		return l, nil
	}
	_ = child.Process.Kill() // it may have ended already
	l.Close()
	_ = child.Wait() // its state has the result
	if err == nil {
		err = fmt.Errorf("it ended (%v); see the node's log", child.ProcessState)
	}
	return nil, err
}
