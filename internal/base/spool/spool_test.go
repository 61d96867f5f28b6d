package spool

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestALogThatNobodyReadsHoldsUpNoWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		s := New(w)
		var want strings.Builder
		for i := range 1 + keptLines + 7 {
			fmt.Fprintln(s, i)
			if synctest.Wait(); i <= keptLines {
				fmt.Fprintln(&want, i)
			}
		}
		go func() { s.Close(); w.Close() }()
		got, _ := io.ReadAll(r)
		if rest, ok := strings.CutPrefix(string(got), want.String()); !ok || !strings.HasPrefix(rest, "7 lines were dropped") {
			t.Errorf("the log ends with %q", got[max(len(got)-100, 0):])
		}
	})
}

func TestCloseGivesUpOnALogThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		r, w := io.Pipe()
		s := New(w)
		fmt.Fprintln(s, "unread")
		s.Close() // or the bubble reports a deadlock
		r.Close()
	})
}
