// Package testkit holds what the tests of many packages need.
package testkit

import (
	"os"
	"testing"
	"time"
)

// Patience is how long a test waits for what should happen at once. It is long
// because the machine may be busy.
const Patience = 20 * time.Second

// Must returns v, and panics on an error. It is for steps of a test's set-up.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Check ends the test on an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually polls done, and ends the test if Patience runs out first.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting:", what)
		}
	}
}

// Receive returns the next value on ch, and ends the test if Patience runs out first.
func Receive[T any](t testing.TB, ch <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-ch:
	case <-time.After(Patience):
		t.Fatalf("gave up waiting for a %T", v)
	}
	return v
}

// IsLong reports whether LARCHWAY_LONG is set: the machine has time and cores to give.
func IsLong() bool { return os.Getenv("LARCHWAY_LONG") != "" }

// Long skips a test that takes long, unless LARCHWAY_LONG is set.
func Long(t testing.TB) {
	t.Helper()
	if !IsLong() {
		t.Skip("takes real time; set LARCHWAY_LONG=1")
	}
}
