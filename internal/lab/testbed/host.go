package testbed

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"time"

	"larchway.example/larchway/internal/lab/netns"
)

// A Host is one machine of a [Network]: a network namespace of its own, or with
// the Sockets attachment just an address on this machine's loopback.
type Host struct {
	Name string
	Addr netip.Addr

	ns      *netns.Namespace
	network *Network
	phone   bool
	node    *Node // the server or client that runs here, if one does
}

// Addr6 returns the IPv6 address that a host beyond the middlebox has as well,
// if it is a namespace.
func (h *Host) Addr6() netip.Addr { return netip.MustParseAddr("2001:2::" + h.Addr.String()) }

// Namespace returns the host's namespace, which is nil with Sockets.
func (h *Host) Namespace() *netns.Namespace { return h.ns }

// Start is cmd.Start on the host.
func (h *Host) Start(cmd *exec.Cmd) error { return h.ns.Start(cmd) }

// Run is cmd.Run on the host.
func (h *Host) Run(cmd *exec.Cmd) error {
	if err := h.Start(cmd); err != nil {
		return err
	}
	return cmd.Wait()
}

// Output runs a program on the host and returns its standard output. If it
// fails, the error holds its standard error.
func (h *Host) Output(ctx context.Context, program string, args ...string) ([]byte, error) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cmd.WaitDelay = 20 * time.Second // this also limits how late a busy machine may read the output
	if err := h.Run(cmd); err != nil {
		return stdout.Bytes(), fmt.Errorf("%s: %w: %s", cmd, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout.Bytes(), nil
}

// Dial connects from the host to an IP address and port.
func (h *Host) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	// Package net would look a name up on other threads, outside the namespace.
	if _, err := netip.ParseAddrPort(addr); err != nil {
		return nil, fmt.Errorf("dialling %q from %s: %w", addr, h.Name, err)
	}
	return on(h, func() (net.Conn, error) { return new(net.Dialer).DialContext(ctx, network, addr) })
}

// listens returns why the host cannot connect to a TCP port.
func (h *Host) listens(ctx context.Context, addr netip.AddrPort) error {
	c, err := h.Dial(ctx, "tcp", addr.String())
	if err == nil {
		c.Close()
	}
	return err
}

// Listen is net.Listen on the host.
func (h *Host) Listen(network, addr string) (net.Listener, error) {
	return on(h, func() (net.Listener, error) { return net.Listen(network, addr) })
}

// ListenPacket is net.ListenPacket on the host.
func (h *Host) ListenPacket(network, addr string) (net.PacketConn, error) {
	return on(h, func() (net.PacketConn, error) { return net.ListenPacket(network, addr) })
}

func on[T any](h *Host, open func() (T, error)) (result T, err error) {
	err = h.ns.Do(func() (err error) {
		result, err = open()
		return err
	})
	return result, err
}

// Endpoint returns an address for a server on the host: in a namespace the port
// asked for, and on loopback one that is free, like the two after it.
func (h *Host) Endpoint(port uint16) netip.AddrPort {
	if h.ns == nil {
		port = h.network.freePorts()
	}
	return netip.AddrPortFrom(h.Addr, port)
}
