package core

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
)

// An awaitedClient stands for a client that may be yet to start. One with a short address must first look
// that up, and on a machine with a DNS forwarder the look-up passes through the device.
type awaitedClient struct {
	came   chan struct{}
	client *client.Client // set before came is closed
}

var errNoClientYet = errors.New("the client is still fetching its link")

func (a *awaitedClient) attach(c *client.Client) {
	a.client = c
	close(a.came)
}

func (a *awaitedClient) hasCome() bool {
	select {
	case <-a.came:
		return true
	default:
		return false
	}
}

func (a *awaitedClient) await(ctx context.Context) error {
	select {
	case <-a.came:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (a *awaitedClient) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	if err := a.await(ctx); err != nil {
		return nil, err
	}
	return a.client.DialContext(ctx, network, addr)
}

func (a *awaitedClient) LookUp(ctx context.Context, name string) ([]netip.Addr, error) {
	if err := a.await(ctx); err != nil {
		return nil, err
	}
	return a.client.LookUp(ctx, name)
}

// ListenPacket cannot wait, since the device's reader calls it.
func (a *awaitedClient) ListenPacket(ctx context.Context) (net.PacketConn, error) {
	if !a.hasCome() {
		return nil, errNoClientYet
	}
	return a.client.ListenPacket(ctx)
}

func (a *awaitedClient) ExitReachesIPv6() bool { return !a.hasCome() || a.client.ExitReachesIPv6() }

func (a *awaitedClient) Status() report.Status {
	if !a.hasCome() {
		return report.Status{State: report.Connecting, ExitIPv6: true}
	}
	return a.client.Status()
}

func (a *awaitedClient) StreamLimit() int {
	if !a.hasCome() {
		return client.MaxStreams
	}
	return a.client.StreamLimit()
}

func (a *awaitedClient) Wake() {
	if a.hasCome() {
		a.client.Wake()
	}
}
