package testkit

import (
	"cmp"
	"testing"
)

// MissedGoal is the failure of a KnownIssue whose figures are judged by Ceiling and Floor. Anything worse fails in other words.
const MissedGoal = `, and its goal is `

// Ceiling judges a figure that should be at most goal, and is known to be as much as ceiling.
func Ceiling[T cmp.Ordered](t testing.TB, what string, got, goal, ceiling T) {
	t.Helper()
	if got > ceiling {
		t.Errorf("%s is %v, over its ceiling of %v", what, got, ceiling)
	} else if got > goal {
		t.Errorf("%s is %v%s%v", what, got, MissedGoal, goal)
	}
}

// Floor judges a figure that should be at least goal, and is known to be as little as floor.
func Floor[T cmp.Ordered](t testing.TB, what string, got, goal, floor T) {
	t.Helper()
	if got < floor {
		t.Errorf("%s is %v, under its floor of %v", what, got, floor)
	} else if got < goal {
		t.Errorf("%s is %v%s%v", what, got, MissedGoal, goal)
	}
}
