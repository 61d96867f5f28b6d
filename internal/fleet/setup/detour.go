package setup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/net/proxy"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/firewall"
)

// The exits admit the addresses from which setup has run, and the network's own servers. So once the operator's
// address has changed, commands call them through a server's sshd. See journal/a-new-home-address.md.

const (
	// directWait is how long the exits have to accept a connection. It allows for one lost SYN.
	directWait = 1500 * time.Millisecond
	// mostLogins bounds the wait of a command whose computer is offline.
	mostLogins = 3
)

// A Detour is what a command needs to reach exits that may shut it out. The zero value is none.
type Detour struct {
	controlPorts []netip.AddrPort
	servers      []Target
}

// FindDetour uses only the servers of exits in service, and none of which a node is seized, or is named as about to be.
// Those may be in other hands, and must learn neither the operator's address nor a password.
func FindDetour(a *authority.Authority, dir, seizing string) (d Detour, _ error) {
	for _, r := range a.ExitRecords() {
		d.controlPorts = append(d.controlPorts, fleet.DirectoryAddr(r.Exit.Addr))
	}
	b, err := openBook(a, dir)
	if err != nil {
		return d, err
	}
	b = slices.DeleteFunc(b, func(r *Record) bool { return r.Login == savedLogin{} || len(r.Nodes) == 0 })
	slices.SortFunc(b, func(x, y *Record) int { return cmp.Compare(x.Nodes[0], y.Nodes[0]) })
	shutsOut := func(n *authority.Node) bool {
		return n.Role == fleet.RoleExit && isInService(n) && firewall.Operators(n.Settings) != nil
	}
	for _, r := range b {
		nodes := r.nodes(a)
		isSeized := len(r.seizedNodes(a)) > 0 || slices.ContainsFunc(nodes, func(n *authority.Node) bool { return n.Name == seizing })
		if !isSeized && slices.ContainsFunc(nodes, shutsOut) {
			d.servers = append(d.servers, Target{Destination: r.Login.Destination, Identity: r.Login.Identity})
		}
	}
	return d, nil
}

// TakeIfNeeded returns a context in which the exits are called through ssh, if none accepts a direct connection and
// some accepts one that way. Otherwise it returns ctx. It tells messages what it does. The caller must call end.
func (d Detour) TakeIfNeeded(ctx context.Context, messages io.Writer) (_ context.Context, end func()) {
	if len(d.servers) == 0 || d.reachesAnExit(ctx, proxy.Direct, directWait) {
		return ctx, func() {}
	}
	for _, server := range d.servers[:min(len(d.servers), mostLogins)] {
		if ctx.Err() != nil {
			break
		}
		fmt.Fprintf(messages, "No exit accepts a call from this computer's address, so this tries ssh to %s.\n", server.Destination)
		server.Messages = messages
		inside, stop, err := forwardThrough(ctx, server)
		if err == nil && d.reachesAnExit(ctx, inside, reachWait) {
			for _, port := range d.controlPorts {
				ctx = directory.WithDialer(ctx, port.Addr(), inside)
			}
			return ctx, stop
		} else if err == nil {
			stop()
			err = errors.New("its exits are down, or its sshd forbids forwarding")
		}
		fmt.Fprintf(messages, "That did not help: %v.\n", err)
	}
	return ctx, func() {}
}

func (d Detour) reachesAnExit(ctx context.Context, dialer proxy.ContextDialer, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	results := make(chan error, len(d.controlPorts))
	for _, port := range d.controlPorts {
		go func() { results <- reach(ctx, dialer, port.String()) }()
	}
	for range d.controlPorts {
		if <-results == nil {
			return true
		}
	}
	return false
}

// forwardThrough logs in without becoming root. The server's command waits for the end of its input, which comes even if this process is killed.
func forwardThrough(ctx context.Context, t Target) (inside proxy.ContextDialer, stop func(), _ error) {
	args, err := t.args()
	if err != nil {
		return nil, nil, err
	}
	forwarding, inside, release, err := planForwarding()
	if err != nil {
		return nil, nil, err
	}
	defer release()
	own := []string{"-a", "-x", "-o", "ConnectTimeout=5"} // ssh takes an option's first value
	ssh := exec.Command("ssh", slices.Concat(own, forwarding, args, []string{"sh -c 'echo; echo " + endedWith + "0; exec cat'"})...)
	ssh.Stderr, ssh.WaitDelay = t.Messages, time.Second
	_, inputErr := ssh.StdinPipe() // ssh keeps it open until Wait
	output, outputErr := ssh.StdoutPipe()
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = ssh.Start()
	}
	if err != nil {
		return nil, nil, err
	}
	stop = func() {
		_ = ssh.Process.Kill() // it would wait minutes for a connection to a dead server
		_ = ssh.Wait()
	}
	// Once it has logged in it outlasts ctx, since a command that is interrupted may have something to undo.
	defer context.AfterFunc(ctx, func() { _ = ssh.Process.Kill() })()
	if _, err := (&login{output: bufio.NewScanner(output)}).await(nil); err != nil {
		stop()
		return nil, nil, err
	}
	return inside, stop, nil
}
