package relay

import (
	"fmt"
	"log/slog"
	"testing"

	"larchway.example/larchway/internal/fleet"
)

func TestFormerServerNamesOutliveARestartButNotTheSecret(t *testing.T) {
	dir := t.TempDir()
	start := func(generated, own string) *serverNames {
		return loadServerNames(dir, generated, own, slog.New(slog.DiscardHandler))
	}
	expect := func(n *serverNames, want map[string]bool) {
		t.Helper()
		for name, has := range want {
			if n.has(name) != has {
				t.Errorf("has(%q) is not %v", name, has)
			}
		}
	}
	start("made.test", "First.test").list([]string{"old.test"})
	renamed := start("made.test", "second.test")
	renamed.list([]string{"new.test"})
	expect(renamed, map[string]bool{"made.test": true, "first.test": true, "second.test": true, "old.test": true, "new.test": true, "other.test": false})

	moved := start("fresh.test", "fresh.test")
	expect(moved, map[string]bool{"fresh.test": true, "made.test": false, "first.test": false, "second.test": false, "old.test": true})
}

func TestNamesFromTheAuthorityNeedNoDisk(t *testing.T) {
	if n := loadServerNames(t.TempDir(), "made.test", "second.test", slog.New(slog.DiscardHandler), "First.test"); !n.has("first.test") || !n.has("second.test") {
		t.Error("it lacks a name:", n.stored.Own)
	}
}

func TestTheOldestListedNamesMakeRoom(t *testing.T) {
	n := loadServerNames(t.TempDir(), "made.test", "made.test", slog.New(slog.DiscardHandler))
	for round := range 4 {
		names := []string{"always.test"}
		for i := range fleet.MaxServerNames - 1 {
			names = append(names, fmt.Sprintf("%d.%d.test", i, round))
		}
		n.list(names)
	}
	if n.has("5.0.test") || !n.has("5.2.test") || !n.has("5.3.test") || !n.has("always.test") {
		t.Errorf("it kept the wrong ones, %d in all", len(n.stored.Listed))
	}
}
