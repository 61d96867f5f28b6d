package advice

import "time"

const (
	// minComplaints keeps one account from condemning a relay for a network.
	minComplaints = 2
	// A success is witnessed and a complaint is cheap, so one success weighs as
	// much as this many complaints.
	successWeight = 4
	// A relay is vouched for when its successes outweigh all else so many times.
	worksMargin = 2
	// Honest accounts try a few relays each, and liars speak of all theirs at once.
	// But each account is a juror of just one, which it cannot choose and which an
	// honest client dials first, so liars are no more of a jury than of the whole
	// population. Its votes weigh enough to decide.
	jurorWeight = 36
	// After doubtStreak jurors' freezes in a row a relay is no longer vouched for, so
	// clients test it again at once when the censor's list changes.
	doubtStreak = 3

	// Trials are forgotten after one or two windows. A window stays open, up to
	// longWindow, until it has fewTrials: a small network needs a long memory.
	shortWindow = 10 * time.Minute
	longWindow  = 3 * time.Hour
	fewTrials   = 8

	// A block is believed for blockMemory after its last complaints, and complaints
	// too few to decide anything are kept as long.
	blockMemory = 10 * time.Minute
	// Others last one or two briefWindows: enough for the carriers of a fresh block to
	// count as silent, and so little that a few can show that an old one has ended.
	briefWindow = minSilence + time.Second
)

// A panel is the accounts that had one outcome.
type panel struct{ all, jurors voters }

func (p *panel) add(v Voter, juror bool) {
	p.all.add(v)
	if juror {
		p.jurors.add(v)
	}
}

func (p *panel) weight() int { return p.all.count() + jurorWeight*p.jurors.count() }

func (p *panel) age() {
	p.all.age()
	p.jurors.age()
}

// A cell is the evidence on one kind of carrier from one network.
type cell struct {
	// Whether carriers freeze is decided by trials: accounts that dialled.
	trials     [NumOutcomes]panel
	trialsAged time.Duration
	streak     int // of jurors whose carriers froze

	// Whether they are blocked is decided by complaints, against the accounts that
	// the relay still hears.
	complaints     voters
	complaintsAged time.Duration
	blockedAt      time.Duration // when the verdict began
	blockedUntil   time.Duration
	// lostOne says that a complaint came from a carrier that had been seen to work.
	lostOne bool

	// contrasts are those complaints that came by the same kind of carrier through another
	// relay. If most did, singledOut says that the block is of this address and not of the kind.
	contrasts  voters
	singledOut bool
	// excused says that this block has turned out to be the relay's own closed port.
	excused bool

	heardAt time.Duration // when a carrier last joined or spoke

	census census
}

func (c *cell) complain(v Vote) {
	c.complaints.add(v.Voter)
	if v.Contrast {
		c.contrasts.add(v.Voter)
	}
}

func (c *cell) trial(v Voter, juror bool, o Outcome) {
	switch {
	case juror && o == Worked:
		c.streak = 0
	case juror && o == Froze && !c.trials[Froze].jurors.has(v):
		c.streak++
	}
	c.trials[o].add(v, juror)
}

func (c *cell) hasWorked() bool { return c.trials[Worked] != panel{} }

// review returns the verdict, once the carriers have been counted.
func (c *cell) review(now time.Duration) Verdict {
	c.heardAt = max(c.heardAt, c.census.lastHeard)
	complaints, heard := c.complaints.count(), c.census.heard.count()
	// Complaints age sooner than an idle carrier's silence counts. A block ends only when somebody gets through.
	refuted := heard > 0 && successWeight*heard >= complaints && (now >= c.blockedUntil || c.census.lastHeard > c.blockedAt)
	switch {
	case refuted:
		c.blockedUntil, c.singledOut = 0, false
	case complaints >= minComplaints || complaints > 0 && c.lostOne:
		if now >= c.blockedUntil {
			c.blockedAt, c.excused = now, false
		}
		c.blockedUntil, c.singledOut = now+blockMemory, 2*c.contrasts.count() > complaints
	}
	c.age(now, refuted || now < c.blockedUntil)
	worked, froze := c.trials[Worked].weight(), c.trials[Froze].weight()
	doubts := froze + c.trials[Unreachable].weight() + jurorWeight*c.census.overdue.count()
	// A lie is told at once, while an honest test takes time. So complaints must outweigh the tests under way too.
	hopes := successWeight*worked + jurorWeight*c.census.testing.count()
	switch {
	case now < c.blockedUntil:
		return Blocked
	case worked > worksMargin*doubts && c.streak < doubtStreak:
		return Works
	case c.trials[Froze].all.count() >= minComplaints && froze > hopes:
		return Freezes
	}
	return Unknown
}

func (c *cell) age(now time.Duration, decided bool) {
	age := now - c.trialsAged
	if age >= longWindow || age >= shortWindow && c.trials[Worked].all.present.count()+c.trials[Froze].all.present.count() >= fewTrials {
		for outcome := range c.trials {
			c.trials[outcome].age()
		}
		c.trialsAged = now
	}
	window := blockMemory
	if decided {
		window = briefWindow
	}
	if now-c.complaintsAged >= window {
		c.complaints.age()
		c.contrasts.age()
		c.complaintsAged, c.lostOne = now, c.lostOne && c.complaints != voters{}
	}
}

// disputed reports whether the verdict depends on who is heard.
func (c *cell) disputed(now time.Duration) bool {
	return now < c.blockedUntil || c.complaints != voters{}
}

func (c *cell) empty(now time.Duration) bool {
	return !c.disputed(now) && c.trials == [NumOutcomes]panel{}
}
