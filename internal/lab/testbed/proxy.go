package testbed

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"

	"larchway.example/larchway/internal/lab/middlebox/neighbour"
	"larchway.example/larchway/internal/lab/netns"
)

// proxyBuffer bounds what a proxy has yet to send on a connection, and what it has yet to read from the relay.
const proxyBuffer = 128 << 10

// A proxy ends the TCP connections that the router diverts to it, as many mobile providers' do.
// For each it opens one to the same destination from the subscriber's address, and copies between them.
type proxy struct {
	host   *Host
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func startProxy(ns *netns.Namespace, port int, algorithm neighbour.Algorithm) (*proxy, error) {
	p := &proxy{host: &Host{ns: ns}}
	config := net.ListenConfig{Control: transparent(string(algorithm))}
	config.SetMultipathTCP(false)
	config.KeepAlive = -1
	l, err := on(p.host, func() (net.Listener, error) {
		return config.Listen(context.Background(), "tcp4", fmt.Sprint(":", port))
	})
	if err != nil {
		return nil, fmt.Errorf("starting a TCP proxy: %w", err)
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	context.AfterFunc(p.ctx, func() { l.Close() })
	dialer := net.Dialer{Control: config.Control, KeepAlive: -1}
	p.tasks.Go(func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			p.tasks.Go(func() { p.serve(near.(*net.TCPConn), dialer) })
		}
	})
	return p, nil
}

func (p *proxy) serve(near *net.TCPConn, dialer net.Dialer) {
	dialer.LocalAddr = &net.TCPAddr{IP: near.RemoteAddr().(*net.TCPAddr).IP}
	conn, err := on(p.host, func() (net.Conn, error) { return dialer.DialContext(p.ctx, "tcp4", near.LocalAddr().String()) })
	if err != nil {
		abort(near)
		return
	}
	far := conn.(*net.TCPConn)
	defer near.Close()
	defer far.Close()
	_ = far.SetReadBuffer(proxyBuffer) // a failure shows in the copy
	abortBoth := func() {
		abort(near)
		abort(far)
	}
	defer context.AfterFunc(p.ctx, abortBoth)()

	var copies sync.WaitGroup
	for to, from := range map[*net.TCPConn]*net.TCPConn{near: far, far: near} {
		copies.Go(func() {
			// Hiding the types keeps io.Copy from splicing, whose pipe would hold a megabyte more.
			if _, err := io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from}); err != nil {
				abortBoth()
			}
			_ = to.CloseWrite()
		})
	}
	copies.Wait()
}

// abort resets a connection.
func abort(c *net.TCPConn) {
	_ = c.SetLinger(0) // it may be closed already
	c.Close()
}

func (p *proxy) close() {
	p.cancel()
	p.tasks.Wait()
}
