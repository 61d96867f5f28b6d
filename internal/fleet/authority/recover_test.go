package authority

import (
	"fmt"
	"path/filepath"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// A recovery is a backup that has taken the exit "late" from its file. The fleet has since set allow-smtp there.
type recovery struct {
	*testing.T
	lost, backup *Authority
	fleet        *ledger.Ledger
}

func (r recovery) set(a *Authority, out string, edit func(*nodefile.Settings)) {
	testkit.Must(a.ChangeNode("late", out, func(spec *NodeSpec, _ *fleet.State) error { edit(spec.Settings); return nil }))
}

func eachRecovery(t *testing.T, test func(recovery)) {
	for _, fileIsFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("the file is its first: ", fileIsFirst), func(t *testing.T) {
			a, file := newNetwork(t, 1), filepath.Join(t.TempDir(), "late.toml")
			r, late := recovery{T: t, lost: a, backup: copyOf(t, a)}, spec(fleet.RoleExit, "late", "192.0.2.99:7000")
			late.Settings = new(nodefile.Defaults(fleet.RoleExit))
			late.Settings.Firewall = true
			if testkit.Must(a.AddNode(late, file)); !fileIsFirst {
				r.set(a, file, func(s *nodefile.Settings) { s.Memory *= 2 })
			}
			r.set(a, "", func(s *nodefile.Settings) { s.AllowSMTP = true })
			testkit.Check(t, a.LogNodes())
			r.fleet = atAnExit(a)
			testkit.Check(t, r.backup.Recover(file))
			test(r)
		})
	}
}

// deploy returns the file that a kit would have.
func (r recovery) deploy() *nodefile.Node {
	file := filepath.Join(r.TempDir(), "late.toml")
	testkit.Check(r, r.backup.SignSources())
	testkit.Check(r, r.backup.WriteFile(testkit.Must(r.backup.Node("late")), file))
	return testkit.Must(nodefile.Load(file, fleet.RoleExit))
}

func (r recovery) running(file *nodefile.Node) nodefile.Settings {
	return testkit.Must(file.Updated(nil, r.fleet.Settings(file.ID))).Settings
}

func TestANodeThatIsRecoveredFromAnOldFileKeepsItsLaterSettings(t *testing.T) {
	eachRecovery(t, func(r recovery) {
		if !r.running(r.deploy()).AllowSMTP {
			r.Error("the later setting is undone")
		}
	})
}

func TestAChangeOfARecoveredNodeIsMergedWithTheFleets(t *testing.T) {
	eachRecovery(t, func(r recovery) {
		r.set(r.backup, "", func(s *nodefile.Settings) { s.MaxSessions = 77 })
		file := r.deploy()
		for round := range 2 {
			news := pull(r.backup, r.fleet)
			testkit.Must(r.fleet.Add(testkit.Must(r.backup.Entries())...))
			if round > 0 && len(news.Merged) > 0 || len(news.IDConflicts) > 0 {
				r.Errorf("sync %d has the news %+v", round, news)
			}
			for where, s := range map[string]nodefile.Settings{"node": r.running(file), "folder": *testkit.Must(r.backup.Node("late")).Settings} {
				if !s.AllowSMTP || s.MaxSessions != 77 {
					r.Errorf("after sync %d, the %s has allow-smtp %v and max-sessions %d", round, where, s.AllowSMTP, s.MaxSessions)
				}
			}
		}
	})
}

func TestTheOtherFolderMergesTheChangeOfARecoveredNodeToo(t *testing.T) {
	eachRecovery(t, func(r recovery) {
		r.set(r.backup, "", func(s *nodefile.Settings) { s.MaxSessions = 77 })
		r.set(r.lost, "", func(s *nodefile.Settings) { s.Memory *= 2 })
		for _, a := range []*Authority{r.lost, r.backup, r.lost, r.backup} {
			testkit.Check(r, a.LogNodes())
			pull(a, atAnExit(r.backup, r.lost))
		}
		for _, a := range []*Authority{r.lost, r.backup} {
			if n := testkit.Must(a.Node("late")); !n.Settings.AllowSMTP || n.Settings.MaxSessions != 77 || n.Unsure {
				r.Errorf("a folder has %+v, and is unsure: %v", n.Settings, n.Unsure)
			}
		}
	})
}
