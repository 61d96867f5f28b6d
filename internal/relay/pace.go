package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/directory"
)

const (
	// moveGap stays clear of the gap on which the exits insist.
	moveGap = directory.MoveGap + 3*time.Second
	// An address that no client has reached says nothing of the censor: the way to
	// the whole machine may be cut. The first is given up after idleMoveGap, and
	// each further one in a row takes four times as long.
	idleMoveGap = 30 * time.Minute
	// After a failure the wait doubles from firstRetry.
	firstRetry = 10 * time.Second
	maxRetry   = time.Hour

	paceFile, paceVersion = "moves.json", 1
)

// A pace keeps a relay from spending addresses faster than they can help.
type pace struct {
	gap   time.Duration // in which one move is earned
	burst int
	history
}

// history is the part of a pace that outlives a process.
type history struct {
	// Whole is when a full burst of moves is allowed again (the generic cell rate algorithm).
	Whole time.Time `json:"whole"`
	// Spent is Whole with the failures charged too. A restart forgives those, since
	// it follows the operator's mending; Retry still holds back a relay that keeps crashing.
	Spent  time.Time `json:"spent"`
	Moved  time.Time `json:"moved"`  // zero until the relay has moved
	Served bool      `json:"served"` // a client has reached it since
	Idle   int       `json:"idle"`   // addresses in a row that were left unused

	At     netip.AddrPort `json:"at"`     // where the relay last ran
	Burned netip.AddrPort `json:"burned"` // its address, while it is

	Failure string        `json:"failure"`
	Failed  time.Time     `json:"failed"`
	Retry   time.Duration `json:"retry_ns"`
}

func newPace(perDay int) pace {
	return pace{gap: 24 * time.Hour / time.Duration(perDay), burst: max(perDay/4, 1)}
}

// resume goes on from h. A clock that has been set back since makes no wait longer.
func (p *pace) resume(now time.Time, h history) {
	atMost := func(t, limit time.Time) time.Time {
		if t.After(limit) {
			return limit
		}
		return t
	}
	h.Whole, h.Moved, h.Failed = atMost(h.Whole, now.Add(time.Duration(p.burst)*p.gap)), atMost(h.Moved, now), atMost(h.Failed, now)
	h.Spent = atMost(h.Spent, now.Add(time.Duration(p.burst)*p.gap))
	p.history = h
}

// load resumes from a state folder. A damaged file counts as none.
func (p *pace) load(now time.Time, dir string) error {
	var h history
	err := statefile.Load(filepath.Join(dir, paceFile), paceVersion, &h)
	if err == nil {
		h.Spent = h.Whole
		p.resume(now, h)
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, statefile.ErrDamaged) {
		return nil
	}
	return err
}

func (h history) save(dir string) error {
	return statefile.Save(filepath.Join(dir, paceFile), paceVersion, h)
}

// allow returns nil if a burned relay may try to move now, and else why not.
func (p *pace) allow(now time.Time, served bool) error {
	p.Served = p.Served || served || p.Moved.IsZero()
	switch since := now.Sub(p.Moved); {
	case p.Failure != "" && now.Sub(p.Failed) < p.Retry:
		return errors.New(p.Failure)
	case since < moveGap:
		return errors.New("it has only just moved")
	case !p.Served && since < idleMoveGap<<(2*min(p.Idle, 4)):
		return errors.New("no client has reached its new address either, so it waits before it spends another")
	case p.Whole.Sub(now) > time.Duration(p.burst-1)*p.gap:
		return errors.New("it has made as many moves as moves-per-day allows")
	case p.Spent.Sub(now) > time.Duration(p.burst-1)*p.gap:
		return fmt.Errorf("it has tried as often as moves-per-day allows, which a restart forgives (%s)", cmp.Or(p.Failure, "some tries failed"))
	}
	return nil
}

// tried notes the outcome of an attempt that allow let through. A failure is
// charged too, since a hook may have bought an address all the same.
func (p *pace) tried(now time.Time, err error) {
	p.Spent = now.Add(max(p.Spent.Sub(now), 0) + p.gap)
	if err != nil {
		p.Failure, p.Failed, p.Retry = err.Error(), now, min(max(2*p.Retry, firstRetry), maxRetry)
		return
	}
	p.Whole = now.Add(max(p.Whole.Sub(now), 0) + p.gap)
	p.Idle++
	if p.Served {
		p.Idle = 0
	}
	p.Moved, p.Served, p.Failure, p.Retry = now, false, "", 0
}
