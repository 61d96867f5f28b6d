package swarm

import "testing"

func FuzzParseSample(f *testing.F) {
	f.Add("# HELP\nlarchway_exit_sessions 3\nlarchway_exit_hellos_total{verdict=\"accepted\"} 1e3\n")
	f.Fuzz(func(t *testing.T, page string) {
		if s := parseSample(page); len(s) > len(quantities) {
			t.Errorf("unknown quantities in %v", s)
		}
	})
}
