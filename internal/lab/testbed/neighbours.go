package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/neighbour"
	"larchway.example/larchway/internal/lab/netns"
)

// neighbourBuffers let a download fill seconds of queue on a fast link.
const neighbourBuffers = "4096 131072 67108864"

// neighbours runs the links' other downloads on the kernel's own TCP. All their
// receivers are in one namespace behind the middlebox, and their senders in the router's.
type neighbours struct {
	router *router
	ctx    context.Context // ends with the network
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	receivers func() (*netns.Namespace, error) // made when first needed

	mu      sync.Mutex
	running map[netip.Addr]context.CancelFunc
	ns      *netns.Namespace
	err     error // the last that kept a download from starting
}

func newNeighbours(r *router) *neighbours {
	n := &neighbours{router: r, running: map[netip.Addr]context.CancelFunc{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.receivers = sync.OnceValues(n.connect)
	return n
}

func (n *neighbours) connect() (_ *netns.Namespace, err error) {
	n.ns, err = netns.New()
	if err != nil {
		return nil, err
	}
	if err := n.router.attachDevice(n.ns); err != nil {
		return nil, err
	}
	return n.ns, errors.Join(
		n.ns.IP("link set lo up\nroute add local %s dev lo\nroute add default dev eth0", middlebox.NeighbourRange),
		n.ns.Sysctl("net/ipv4/tcp_rmem="+neighbourBuffers), n.router.ns.Sysctl("net/ipv4/tcp_wmem="+neighbourBuffers))
}

// replace is middlebox.Config.Neighbours.
func (n *neighbours) replace(from netip.Addr, downloads []neighbour.Algorithm) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if stop := n.running[from]; stop != nil {
		stop()
	}
	if n.ctx.Err() != nil {
		return
	}
	ctx, stop := context.WithCancel(n.ctx)
	n.running[from] = stop
	for _, a := range downloads {
		n.tasks.Go(func() {
			if err := n.download(ctx, from, a); err != nil && ctx.Err() == nil {
				n.mu.Lock()
				defer n.mu.Unlock()
				n.err = fmt.Errorf("a neighbour's %s download: %w", a, err)
			}
		})
	}
}

// download lasts as long as ctx. If the link breaks its connection, it opens another.
func (n *neighbours) download(ctx context.Context, from netip.Addr, a neighbour.Algorithm) error {
	receivers, err := n.receivers()
	if err != nil {
		return err
	}
	config := net.ListenConfig{Control: congestionControl(string(a))}
	config.SetMultipathTCP(false)
	l, err := on(&Host{ns: n.router.ns}, func() (net.Listener, error) { return config.Listen(ctx, "tcp4", gateway+":0") })
	if err != nil {
		return err
	}
	defer l.Close()
	n.tasks.Go(func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			n.tasks.Go(func() { pour(ctx, c, c, zeros{}) })
		}
	})
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))}
	for again := true; again; again = ctxtime.Sleep(ctx, time.Second) {
		c, err := on(&Host{ns: receivers}, func() (net.Conn, error) { return dialer.DialContext(ctx, "tcp4", l.Addr().String()) })
		if timeout, ok := errors.AsType[net.Error](err); err == nil {
			pour(ctx, c, io.Discard, c)
		} else if !ok || !timeout.Timeout() {
			return err
		}
	}
	return nil
}

// pour copies until ctx ends, and then resets c, so that what it has buffered is not sent.
func pour(ctx context.Context, c net.Conn, to io.Writer, from io.Reader) {
	_ = c.(*net.TCPConn).SetLinger(0)
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	_, _ = io.Copy(to, from) // it ends only by failing
}

// zeros never ends. The buffers that it is given are new, so it need not fill them.
type zeros struct{}

func (zeros) Read(p []byte) (int, error) { return len(p), nil }

func (n *neighbours) close() error {
	n.mu.Lock()
	n.cancel()
	n.mu.Unlock()
	n.tasks.Wait()
	if n.ns != nil {
		netns.Close(n.ns)
	}
	return n.err
}
