package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/metrics"
	"larchway.example/larchway/internal/sys/usertcp"
)

// A Node is an exit, a relay or a client, through any number of restarts.
// What is done to it goes into the history.
type Node struct {
	Name     string
	ID       uint16 // a server's node id
	Role     string // the command that it runs: exit, relay, client or hop
	Host     *Host
	Addr     netip.AddrPort   // a server's public address, or a client's proxy
	Spares   []netip.AddrPort // those that a relay began with
	File     string           // a server's node file, or a client's invite
	StateDir string

	// These may be changed before a Start.
	Binary string
	Args   []string // after the role, and besides --state
	Env    []string

	Process *Process // the latest
	stopped bool     // Process was asked to end
	crowded bool
}

func (b *Bed) newNode(role string, h *Host) *Node {
	h.node = &Node{
		Name: h.Name, Role: role, Host: h, StateDir: filepath.Join(b.Dir, h.Name+".state"),
		Binary: b.config.Binary, Env: b.config.Env, crowded: b.config.Crowded,
	}
	if h.node.crowded {
		h.node.Env = append([]string{b.crowdedEnv(role)}, b.config.Env...)
	}
	return h.node
}

// HasAccount reports whether the node is a client or a hop, and so no server.
func (n *Node) HasAccount() bool { return n.Role == "client" || n.Role == "hop" }

// Start runs the node with whatever is in its state folder.
func (n *Node) Start() error {
	if n.Process != nil && n.Process.State() == nil {
		return fmt.Errorf("%s is running already", n.Name)
	}
	cmd := n.Host.Command(n.Binary, append([]string{n.Role, "--state", n.StateDir}, n.Args...)...)
	// The lab runs as root, and the packaged relay and most clients do not.
	cmd.Env = append(append(os.Environ(), usertcp.NoOwnHelper+"=1"), n.Env...)
	p, err := n.Host.Spawn(n.Name, cmd)
	if err != nil {
		return err
	}
	if n.crowded {
		schedule(p.PID, niceness[n.Role], true)
	}
	if n.Process != nil {
		n.record(history.Kill, true)
	}
	n.Process, n.stopped = p, false
	return os.WriteFile(filepath.Join(n.Host.network.Dir, n.Name+".pid"), fmt.Appendln(nil, p.PID), 0o600)
}

// StartHelper runs the TCP helper on the node's host, as the package does beside a relay.
func (n *Node) StartHelper() (*Process, error) {
	return n.Host.Spawn(n.Name+".helper", exec.Command(n.Binary, "tcp-helper"))
}

// Ready waits until a server is healthy, or a client's proxy port is open.
func (n *Node) Ready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return n.Process.Await(ctx, func() error {
		if !n.HasAccount() {
			_, err := n.Get(ctx, "/healthz")
			return err
		}
		return n.Host.listens(ctx, n.Addr)
	})
}

// Get fetches a page such as /metrics or /debug/pprof/heap from a server.
func (n *Node) Get(ctx context.Context, path string) ([]byte, error) {
	addr, err := metrics.ReadAddr(n.StateDir)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr.String()+path, nil)
	if err != nil {
		return nil, err
	}
	resp, err := (&http.Transport{DialContext: n.Host.Dial, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", path, resp.Status, body)
	}
	return body, err
}

// Kill ends the node as a crash would.
func (n *Node) Kill() {
	n.stopped = n.Crashed() == nil
	n.record(history.Kill, false)
	n.Process.Kill()
}

// Stop asks the node to drain and end, and waits until it has.
func (n *Node) Stop(ctx context.Context) error {
	n.record(history.Stop, false)
	if err := n.Process.Signal(syscall.SIGTERM); err != nil {
		return errors.Join(err, n.Crashed())
	}
	return n.AwaitEnd(ctx)
}

// AwaitEnd waits for a node that has been asked to end, by a signal or by being retired.
func (n *Node) AwaitEnd(ctx context.Context) error {
	n.stopped = true
	select {
	case <-n.Process.Done():
	case <-ctx.Done():
		return fmt.Errorf("waiting for %s to stop: %w", n.Name, ctx.Err())
	}
	n.record(history.Kill, false) // for the promises, it is gone all the same
	if !n.Process.State().Success() {
		return fmt.Errorf("%s stopped with %v:\n%s", n.Name, n.Process.State(), n.Process.Tail())
	}
	return nil
}

// Pause suspends the node's process. Its kernel still answers TCP.
func (n *Node) Pause() error {
	n.record(history.Pause, false)
	return n.Process.pause()
}

// Resume undoes Pause.
func (n *Node) Resume() error {
	defer n.record(history.Pause, true)
	return n.Process.resume()
}

// Wipe empties the state folder of a node that is not running.
func (n *Node) Wipe() error {
	n.record(history.Wipe, false)
	return os.RemoveAll(n.StateDir)
}

// Snapshot copies the state folder, and returns a function that puts the copy
// back in place, as restoring an old backup would.
func (n *Node) Snapshot() (restore func() error, err error) {
	backup, err := os.MkdirTemp(filepath.Dir(n.StateDir), n.Name+".backup")
	if err != nil {
		return nil, err
	}
	restore = func() error { return errors.Join(n.Wipe(), os.CopyFS(n.StateDir, os.DirFS(backup))) }
	return restore, os.CopyFS(backup, withoutSockets{os.DirFS(n.StateDir)})
}

// Crashed returns an error, with the end of its log, if the node ended unasked.
func (n *Node) Crashed() error {
	if n.Process == nil || n.stopped || n.Process.State() == nil {
		return nil
	}
	return n.Process.ended()
}

func (n *Node) record(kind string, over bool) {
	r := history.Record{Fault: &history.Fault{Kind: kind, Role: n.Role, Target: n.Name, Over: over}}
	switch n.Role {
	case "client", "hop":
		r.Client, r.Fault.Role = n.Name, "client"
	case "exit":
		r.Fault.Exits = []uint16{n.ID}
	case "relay":
		r.Fault.Target = n.Addr.String() // as flows and events name it
	}
	n.Host.network.History.Add(r)
}
