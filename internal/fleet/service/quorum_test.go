package service

import (
	"math/bits"
	"testing"
)

// A subset of the exits has a bit for each.
type subset uint

func (s subset) among(exits int) reach { return reach{bits.OnesCount(uint(s)), exits} }

func eachPairOfSubsets(f func(exits int, a, b subset)) {
	for exits := 1; exits <= 5; exits++ {
		for a := range subset(1) << exits {
			for b := range subset(1) << exits {
				f(exits, a, b)
			}
		}
	}
}

func yes() bool { return true }
func no() bool  { return false }

func TestTwoDatabasesAreNeverBothAlone(t *testing.T) {
	eachPairOfSubsets(func(exits int, holder, rival subset) {
		if holder&rival == 0 && holder.among(exits).alone(yes) && rival.among(exits).alone(no) {
			t.Errorf("of %d exits, both %05b and %05b may give out names", exits, holder, rival)
		}
	})
}

func TestWhoeverActsAloneHearsOfEveryConfirmedChange(t *testing.T) {
	eachPairOfSubsets(func(exits int, stored, leased subset) {
		r := leased.among(exits)
		if stored&leased == 0 && stored.among(exits).half() && (r.mayFold() || r.mayTakeVote() || r.alone(no)) {
			t.Errorf("of %d exits, a lease from %05b misses a change at %05b", exits, leased, stored)
		}
	})
}

func TestTheOnlyDatabaseGivesOutNamesWithAnyHalf(t *testing.T) {
	eachPairOfSubsets(func(exits int, up, _ subset) {
		if r := up.among(exits); r.alone(yes) != (2*r.have >= exits) {
			t.Errorf("of %d exits, with %05b: %v", exits, up, r.alone(yes))
		}
	})
}
