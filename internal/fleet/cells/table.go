// Package cells decides which accounts are told which relay addresses, when some
// of the accounts belong to a censor. It does no I/O and reads no clock.
//
// The accounts that share an address are a cell, and each address is a test of its
// cell. A burn raises the risk of every member, and riskier accounts are put in smaller
// cells, until an informer is alone. An address that lasts has cost nothing: its members
// can join another cell, and it can test the next group. See journal/cells.md.
package cells

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// MaxLanes is the most cells that an account can be in.
const MaxLanes = 4

// A Crowd of accounts in one cell is unlikely to be all the censor's.
const Crowd = 8

const (
	// burnStrikes are for the burn of an address that no other cell or account ever had. A loss that
	// is only probably an account's doing gives it one strike, since honest accounts meet those too.
	burnStrikes = 4
	// suspectStrikes make an account wait for its next address, and each burn after that makes it wait four times as long.
	suspectStrikes = 2 * burnStrikes
	// certain is the share of a cell's hazard from which its burn is held against one account.
	certain = 0.9
	// againAndAgain is how many burns in a row make an account troubled.
	againAndAgain = 3
)

// Time counts from any moment that the caller keeps to.
type Time = time.Duration

// An Account is the number that Enrol gave one. They count up from zero.
type Account int32

// An Address is the number that Add gave one. Zero is none.
type Address uint32

// Config shapes a Table.
type Config struct {
	// Lanes is how many addresses an account gets, each on another relay.
	Lanes int
	// Capacity is the most accounts that one address can carry.
	Capacity int
	// Probation is how long an account's addresses must last for it to count as cleared.
	Probation time.Duration
}

// Defaults suit a censor that blocks what it learns within a day.
var Defaults = Config{Lanes: 2, Capacity: 15_000, Probation: 24 * time.Hour}

// State is all that a Table needs to outlive its process.
type State struct {
	Accounts   []Standing
	Cells      []Cell // by Address
	Experience Experience
	// Revoked has the addresses that each revoked account held, while any of them is open.
	Revoked map[Account][MaxLanes]Address
}

// A Class is how long an account has been known. No account joins the cell of an older class, so enrolling gains a censor nothing against older accounts.
type Class uint8

// The classes.
const (
	Senior Class = 0 // it was there from the start
	// A Junior has passed a probation. It rises by one class after a seniority, and again whenever its age doubles, but is never a Senior.
	Junior   Class = 6
	Newcomer       = Junior + 1
	classes        = Newcomer + 1
)

// seniority is how many probations a censor's new accounts must sleep through, to get among older ones.
const seniority = 120

// A Standing is what is known of one account.
type Standing struct {
	In [MaxLanes]Address // its cells, and then zeros
	// Since is when it last lost a cell to a burn, or got one after having none.
	Since Time
	// Risk is its chance of being the informer in the last of its cells to burn.
	// An earlier and higher one fades with the time that it lasted between the two.
	Risk    float32
	Strikes uint8
	Burns   uint8 // of its cells since it last passed a probation, up to againAndAgain
	Class   Class
	Cleared Time // when it became a junior
	// Out marks an account that is revoked or has expired.
	Out bool
}

func (s *Standing) cells() []Address {
	if i := slices.Index(s.In[:], 0); i >= 0 {
		return s.In[:i]
	}
	return s.In[:]
}

// A Cell is one address and its accounts. One with no account is free to be given out.
type Cell struct {
	Relay   uint16
	Open    bool // the address has not been lost
	Told    int  // how many accounts have learned it while it worked
	Given   Time // when it last went from free to having members
	Reached Time // when its members were last known to get through
	Used    Time // the same for any one of them
	// Loans counts the times that it has been the lifeline of one Borrower, since any other account joined it.
	Loans    int
	Borrower Account

	members []Account
}

// A Table is not safe for concurrent use.
type Table struct {
	config Config
	state  State
	rng    *rand.Rand
	// left and joined are the accounts that have lost an address, and got one, since TakeChanged.
	left, joined []Account
	stranded     map[Account]bool
}

// New returns a Table that goes on from a State, which may be the zero one.
func New(config Config, state State, random rand.Source) *Table {
	if state.Cells == nil {
		state.Cells = make([]Cell, 1)
	}
	if state.Revoked == nil {
		state.Revoked = map[Account][MaxLanes]Address{}
	}
	for addr := range state.Cells {
		state.Cells[addr].members = nil
	}
	for a := range state.Accounts {
		for _, addr := range state.Accounts[a].cells() {
			state.Cells[addr].members = append(state.Cells[addr].members, Account(a))
		}
	}
	return &Table{config: config, state: state, rng: rand.New(random)}
}

// State returns the Table's own, which the caller must not change.
func (t *Table) State() *State { return &t.state }

// Enrol adds an account.
func (t *Table) Enrol(class Class) Account {
	t.state.Accounts = append(t.state.Accounts, Standing{Class: class})
	return Account(len(t.state.Accounts) - 1)
}

// SetOut takes an account out of service, or puts it back with the record that it had.
func (t *Table) SetOut(a Account, out bool) {
	delete(t.state.Revoked, a)
	s := &t.state.Accounts[a]
	for s.Out = out; out && s.In[0] != 0; {
		t.withdraw(a, s.In[0])
	}
}

// withdraw takes one account out of a cell that goes on.
func (t *Table) withdraw(a Account, addr Address) {
	c := &t.state.Cells[addr]
	c.members = slices.DeleteFunc(c.members, func(m Account) bool { return m == a })
	t.leave(a, addr)
}

// Add makes an address of a relay free to be given out.
func (t *Table) Add(relay uint16) Address {
	t.state.Cells = append(t.state.Cells, Cell{Relay: relay, Open: true})
	return Address(len(t.state.Cells) - 1)
}

// open returns the addresses that have not been lost.
func (t *Table) open() (open []Address) {
	for addr := range t.state.Cells {
		if t.state.Cells[addr].Open {
			open = append(open, Address(addr))
		}
	}
	return open
}

// Addresses returns an account's. The result holds until the Table next changes.
func (t *Table) Addresses(a Account) []Address { return t.state.Accounts[a].cells() }

// Members returns an address's accounts. The result holds until the Table next changes.
func (t *Table) Members(addr Address) []Account { return t.state.Cells[addr].members }

// TakeChanged returns the accounts that have lost an address since the last call, and those that have got one, some more than once.
func (t *Table) TakeChanged() (left, joined []Account) {
	left, joined, t.left, t.joined = t.left, t.joined, nil, nil
	return left, joined
}

// Reached tells that an address works. Only that clears its members, since one that nobody dials may be blocked unnoticed.
func (t *Table) Reached(now Time, addr Address) { t.state.Cells[addr].Reached = now }

// Used tells that some member gets through at an address, though it may be one that the censor spares.
func (t *Table) Used(now Time, addr Address) { t.state.Cells[addr].Used = now }

// Shown tells that some accounts of other cells have learned an address, and so could be to blame for a later burn.
func (t *Table) Shown(addr Address, accounts int) { t.state.Cells[addr].Told += accounts }

// Burn removes an address that the censor has blocked, and shares the blame among its members.
func (t *Table) Burn(now Time, addr Address) {
	members, prior := t.Members(addr), t.prior(len(t.open()))
	var mass float64
	for _, a := range members {
		mass += t.hazard(&t.state.Accounts[a], prior)
	}
	if len(members) > 0 {
		t.state.Experience.Burns[t.state.Accounts[members[0]].Class].add(now, 2*t.config.Probation, 1)
	}
	// Informers are rare and independent, so this is the chance that the cell held any.
	expected := -math.Expm1(-mass)
	for _, a := range members {
		s := &t.state.Accounts[a]
		hazard := t.hazard(s, prior)
		risk := min(hazard/expected, 1)
		t.noteTest(now, s, risk)
		s.Risk = max(s.Risk/float32(1+t.lasted(s)), float32(risk))
		sameBlow := s.Strikes >= burnStrikes && t.state.Cells[addr].Given < s.Since
		s.Since, s.Burns = now, min(s.Burns+1, againAndAgain)
		switch alone := t.state.Cells[addr].Told == 1; {
		case alone && sameBlow: // it held both at once, and a censor can block a whole range
		case alone:
			s.strike(burnStrikes)
		case hazard >= certain*mass:
			s.strike(1)
		}
	}
	t.Drop(addr)
}

// Freeze removes an address at which connections freeze. If so few
// accounts say so that they could have faked it, it is held against them.
func (t *Table) Freeze(now Time, addr Address, accusers []Account) {
	if len(accusers) < Crowd {
		for _, a := range accusers {
			t.state.Accounts[a].strike(1)
			t.state.Accounts[a].Since = now
		}
	}
	t.Drop(addr)
}

func (s *Standing) strike(n uint8) { s.Strikes = min(s.Strikes+n, 6*burnStrikes) }

// Drop removes an address with no blame, as when its relay is gone.
func (t *Table) Drop(addr Address) {
	for _, a := range t.Members(addr) {
		t.leave(a, addr)
	}
	t.state.Cells[addr] = Cell{}
}

func (t *Table) leave(a Account, addr Address) {
	_ = slices.DeleteFunc(t.state.Accounts[a].cells(), func(in Address) bool { return in == addr }) // which zeroes the tail
	t.left = append(t.left, a)
}

// fits reports whether an account has no address on a relay yet.
func (t *Table) fits(a Account, relay uint16) bool {
	return !slices.ContainsFunc(t.Addresses(a), func(in Address) bool { return t.state.Cells[in].Relay == relay })
}

func (t *Table) join(a Account, addr Address) {
	s, c := &t.state.Accounts[a], &t.state.Cells[addr]
	s.In[len(s.cells())], c.members = addr, append(c.members, a)
	c.Told, c.Loans = c.Told+1, 0
	t.joined = append(t.joined, a)
}

// prior is the risk of an account with no burn against it, in a table of so many addresses.
// It is such that those accounts spread over them all.
func (t *Table) prior(addresses int) float64 {
	return trialMass * min(float64(max(addresses, 1))/float64(t.config.Lanes*max(len(t.state.Accounts), 1)), 1)
}

// lasted returns for how many probations an account has held addresses that worked.
func (t *Table) lasted(s *Standing) float64 {
	var longest Time
	for _, addr := range s.cells() {
		longest = max(longest, t.state.Cells[addr].Reached-s.Since)
	}
	return float64(longest) / float64(t.config.Probation)
}

// hazard is the chance that an account burns the next address that it is given.
func (t *Table) hazard(s *Standing, prior float64) float64 { return s.hazardAfter(t.lasted(s), prior) }

func (s *Standing) hazardAfter(lasted, prior float64) float64 {
	return max(max(float64(s.Risk), prior)/(1+clearing*lasted*lasted), sleeping*prior)
}

// Trusts reports whether an account is in service, has passed a probation if it is a newcomer, and is not troubled.
func (t *Table) Trusts(a Account) bool {
	s := &t.state.Accounts[a]
	return !s.Out && s.Class != Newcomer && s.Burns < againAndAgain && s.Strikes < burnStrikes
}

// Troubled returns the accounts in service whose cells have burned again and again, the likeliest informers first.
func (t *Table) Troubled() (troubled []Account) {
	all := t.state.Accounts
	for a := range all {
		if all[a].Burns >= againAndAgain && !all[a].Out {
			troubled = append(troubled, Account(a))
		}
	}
	slices.SortFunc(troubled, func(a, b Account) int {
		return cmp.Or(cmp.Compare(all[b].Strikes, all[a].Strikes), cmp.Compare(all[b].Risk, all[a].Risk), cmp.Compare(a, b))
	})
	return troubled
}

// Census returns how many accounts in service have no address, how many have one, and so on.
func (t *Table) Census() (with [MaxLanes + 1]int) {
	for a := range t.state.Accounts {
		if s := &t.state.Accounts[a]; !s.Out {
			with[len(s.cells())]++
		}
	}
	return with
}
