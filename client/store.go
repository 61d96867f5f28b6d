package client

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/dial/uplink"
	"larchway.example/larchway/internal/pilot"
)

const (
	memoryFile = "relays.json"
	// memoryDelay gathers what a few dials teach into one write.
	memoryDelay = 3 * time.Second
)

// A memory is what the memoryFile holds.
type memory struct {
	pilot.Memory
	NAT64 uplink.SavedPrefix `json:"nat64,omitzero"`
}

type store struct {
	*dial.Folder
	// writing is held from a snapshot to its write, so that an older one never
	// replaces a newer. It is taken before Client.mu.
	writing sync.Mutex
	// A save of each kind is waiting to take its snapshot. Guarded by Client.mu.
	gateDue, memoryDue bool
	// foreign says that the memoryFile is of a later release, and must stay as it is.
	foreign bool
}

// openStore opens the state folder and puts what it holds in start.
func (c *Client) openStore(start *pilot.Config) error {
	folder, err := dial.OpenFolder(c.config.StateDir)
	if err != nil {
		return err
	}
	gate, lost := folder.LoadGate(reader(&c.clock))
	now, _ := c.clock.Read()
	if err := folder.SaveGate(gate.Count(now)); errors.Is(err, dial.ErrUnsaved) {
		c.logStateError(err)
	} else if err != nil {
		folder.Close()
		return fmt.Errorf("state folder: %w", err)
	}
	c.store, start.Gate = &store{Folder: folder}, gate
	if lost != nil {
		c.logStateError(fmt.Errorf("the count of recent dials is lost, so the first waits a minute: %w", lost))
	}

	var saved memory
	if elapsed, err := folder.Load(memoryFile, &saved); err == nil {
		saved.Record = saved.Record.Shifted(-elapsed)
		start.Memory = saved.Memory
		c.uplinks.RecallPrefix(saved.NAT64)
	} else if !errors.Is(err, fs.ErrNotExist) {
		c.store.foreign = errors.Is(err, statefile.ErrVersion)
		c.logStateError(fmt.Errorf("starting again from the invite's relays: %w", err))
	}
	return nil
}

func (c *Client) saveSoonLocked(kind pilot.OutputKind) {
	switch s := c.store; {
	case s == nil:
	case kind == pilot.SaveGate && !s.gateDue:
		s.gateDue = true
		c.busy.Go(func() { c.logStateError(c.saveGate()) })
	case kind == pilot.SaveMemory && !s.memoryDue:
		s.memoryDue = true
		c.busy.Go(func() {
			select {
			case <-time.After(memoryDelay):
			case <-c.done:
			}
			c.logStateError(c.saveMemory())
		})
	}
}

func (c *Client) saveGate() error {
	c.store.writing.Lock()
	defer c.store.writing.Unlock()
	now := c.lock()
	count := c.pilot.GateCount(now)
	c.store.gateDue = false
	c.unlock(now)
	return c.store.SaveGate(count)
}

func (c *Client) saveMemory() error {
	if c.store.foreign {
		return nil
	}
	c.store.writing.Lock()
	defer c.store.writing.Unlock()
	now := c.lock()
	saved := memory{c.pilot.Memory(now), c.uplinks.SavePrefix()}
	c.store.memoryDue = false
	c.unlock(now)
	return c.store.Save(memoryFile, saved)
}

func (c *Client) logStateError(err error) {
	if err != nil {
		c.events.add(Event{Name: report.StateError, Reason: err.Error()})
	}
}
