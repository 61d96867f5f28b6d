package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/uptime"
)

// FetchInvite returns the link that config.Invite stands for. If that is a short address, it asks the address's
// server, and counts that among the dials of config.StateDir, in which no Client may be running. A link it returns at once.
func FetchInvite(ctx context.Context, config Config) (link string, err error) {
	pasted, err := fleet.ParsePasted(config.Invite)
	if err != nil {
		return "", err
	} else if pasted.Address == nil {
		return pasted.String(), nil
	}
	gate := idleGate{clock: uptime.NewClock(), shelved: subscriber{pasted.String(), config.LocalAddr}}
	if err := gate.open(config.StateDir); err != nil {
		return "", err
	}
	defer gate.close()
	fetch := addressFetch{config.finder(), gate.turn}
	if link, err = fetch.link(ctx, pasted.Address); err != nil {
		return "", err
	}
	gate.shelved.invite = link // the Client that follows takes the count up
	gate.save()
	rememberFetch(config.StateDir, pasted.Address, link)
	return link, nil
}

// FetchInvite is the function of that name for a running Client, among whose dials it counts. It does not use the tunnel.
func (c *Client) FetchInvite(ctx context.Context, text string) (link string, err error) {
	pasted, err := fleet.ParsePasted(text)
	if err != nil {
		return "", err
	} else if pasted.Address == nil {
		return pasted.String(), nil
	}
	c.mu.Lock()
	fetch := addressFetch{c.uplinks, c.turn}
	c.mu.Unlock()
	if link, err = fetch.link(ctx, pasted.Address); err == nil {
		rememberFetch(c.config.StateDir, pasted.Address, link)
	}
	return link, err
}

// startingInvite asks a short address's server only once for each state folder, since that may be blocked by the next start.
func startingInvite(ctx context.Context, config Config) (*fleet.Invite, error) {
	pasted, err := fleet.ParsePasted(config.Invite)
	if pasted.Address == nil {
		return pasted.Invite, err
	}
	if invite, err := fleet.ParseInvite(recallFetch(config.StateDir, pasted.Address)); err == nil {
		return invite, nil
	}
	link, err := FetchInvite(ctx, config)
	if err != nil {
		return nil, err
	}
	return fleet.ParseInvite(link)
}

const fetchedFile, fetchedVersion = "fetched.json", 1

// fetched is the last address that was fetched, as a hash, and its link.
type fetched struct {
	Address string `json:"address"`
	Link    string `json:"link"`
}

func hashOf(address *fleet.Address) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(address.String())))
}

func rememberFetch(dir string, address *fleet.Address, link string) {
	if dir != "" {
		_ = statefile.Save(filepath.Join(dir, fetchedFile), fetchedVersion, fetched{hashOf(address), link}) // or else it is fetched again
	}
}

func recallFetch(dir string, address *fleet.Address) (link string) {
	var last fetched
	if dir == "" || statefile.Load(filepath.Join(dir, fetchedFile), fetchedVersion, &last) != nil || last.Address != hashOf(address) {
		return ""
	}
	return last.Link
}

// takeTurn calls start until that has counted an errand, and then save.
func takeTurn(ctx context.Context, start func() (*dial.Errand, time.Duration), save func(), end func(*dial.Errand)) (context.Context, func(), error) {
	errand, wait := start()
	for errand == nil {
		if !ctxtime.Sleep(ctx, wait) {
			return nil, nil, errors.New("it would have been a seventh new connection in a minute")
		}
		errand, wait = start()
	}
	unanswered, cancel := context.WithTimeout(ctx, carrier.DialTimeout) // from here, because the gate has dated the dial by it
	save()
	return unanswered, sync.OnceFunc(func() {
		cancel()
		end(errand)
	}), nil
}

func (c *Client) turn(ctx context.Context) (context.Context, func(), error) {
	start := func() (*dial.Errand, time.Duration) {
		now := c.lock()
		defer c.unlock(now)
		errand, opens := c.pilot.StartErrand(now)
		return errand, opens - now
	}
	save := func() {
		if c.store != nil {
			c.logStateError(c.saveGate())
		}
	}
	end := func(errand *dial.Errand) {
		now := c.lock()
		defer c.unlock(now)
		c.pilot.EndErrand(now, errand)
	}
	return takeTurn(ctx, start, save, end)
}

// An idleGate is the count of dials while no Client runs.
type idleGate struct {
	mu      sync.Mutex // a look-up's flow may be closed from another goroutine
	gate    dial.Gate
	clock   uptime.Clock
	folder  *dial.Folder // nil without a StateDir
	shelved subscriber   // where the count is then kept
}

func (g *idleGate) open(dir string) (err error) {
	if dir == "" {
		g.gate = closedGates.restore(g.shelved, reader(&g.clock))
		return nil
	}
	g.folder, err = dial.OpenFolder(dir)
	if err != nil {
		return err
	}
	g.gate, _ = g.folder.LoadGate(reader(&g.clock)) // one that is lost is shut for a minute
	g.save()
	return nil
}

func (g *idleGate) save() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, _ := g.clock.Read()
	if g.folder == nil {
		closedGates.save(g.shelved, g.gate.Count(now))
	} else {
		_ = g.folder.SaveGate(g.gate.Count(now)) // the next Client assumes the worst, and says why
	}
}

func (g *idleGate) close() {
	if g.folder != nil {
		g.folder.Close()
	}
}

func (g *idleGate) turn(ctx context.Context) (context.Context, func(), error) {
	start := func() (*dial.Errand, time.Duration) {
		g.mu.Lock()
		defer g.mu.Unlock()
		now, _ := g.clock.Read()
		errand, opens := g.gate.StartErrand(now)
		return errand, opens - now
	}
	end := func(errand *dial.Errand) {
		defer g.save()
		g.mu.Lock()
		defer g.mu.Unlock()
		now, _ := g.clock.Read()
		g.gate.EndErrand(now, errand)
	}
	return takeTurn(ctx, start, g.save, end)
}
