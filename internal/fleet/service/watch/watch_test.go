package watch

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/metrics"
)

const shipped = "../../../../packaging/prometheus"

func surveyAt(at time.Time, sessions int) operator.Survey {
	exit := operator.NodeState{ID: 1, Name: "خروج-1", Health: operator.HealthOK, Load: directory.Load{Sessions: sessions, BitsPerSecond: int64(sessions)}}
	return operator.Survey{
		Time: at, Answered: 1,
		Exits: []operator.ExitState{{NodeState: exit}, {NodeState: operator.NodeState{ID: 2, Name: "dead", Health: operator.HealthDown}}},
		Relays: []operator.RelayState{{
			NodeState: operator.NodeState{ID: 3, Name: "r1", Health: operator.HealthOK, Load: directory.Load{Release: `v"1\`}},
			Looks:     operator.LooksBurned, Where: operator.Where{BlockedOn: 4},
		}},
	}
}

func TestAPlotKeepsADaysPeaksAndGaps(t *testing.T) {
	var h history
	now := time.Unix(1e9, 0)
	for i := range 2 * int(Memory/Every) {
		now = now.Add(Every)
		s := surveyAt(now, 1)
		if i == 100 || i == 10_001 {
			s = surveyAt(now, i)
		}
		h.add(s)
	}
	day := h.within(now, Memory)
	peak := slices.MaxFunc(day, func(a, b Point) int { return a.Sessions - b.Sessions })
	if len(day) < plotPoints || len(day) > plotPoints+1 || peak.Sessions != 10_001 || len(h.points) > int(Memory/Every)+1 || len(h.recent[1]) != recentPoints {
		t.Errorf("%d points of %d, %d recent ones, and a peak of %d", len(day), len(h.points), len(h.recent[1]), peak.Sessions)
	}
	now = now.Add(time.Hour)
	if h.add(operator.Survey{Time: now}); len(h.within(now, time.Minute)) > 0 || len(h.recent) > 0 {
		t.Errorf("with no exit, there are %v and %v", h.within(now, time.Minute), h.recent)
	}
}

// scrape returns what a service on a delegated key exports.
func scrape(t *testing.T) string {
	w := &Watcher{survey: surveyAt(time.Now(), 7), keyExpires: time.Now()}
	server := testkit.Must(metrics.Serve(metrics.Config{}, w.Export(func() error { return nil })))
	defer server.Close()
	response := testkit.Must(http.Get(server.String()))
	defer response.Body.Close()
	return string(testkit.Must(io.ReadAll(response.Body)))
}

func TestANodeThatIsDownExportsNoLoad(t *testing.T) {
	page := scrape(t)
	if got := regexp.MustCompile(`(?m)^.*node="dead".*$`).FindAllString(page, -1); !slices.Equal(got, []string{
		`larchway_fleet_node_health{health="down",node="dead",role="exit",id="2"} 1`, `larchway_fleet_node_up{node="dead",role="exit",id="2"} 0`,
	}) {
		t.Error(got)
	}
	if !strings.Contains(page, `larchway_fleet_exit_sessions{node="خروج-1",role="exit",id="1"} 7`) {
		t.Error(page)
	}
}

func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testkit.Check(t, json.Unmarshal(testkit.Must(os.ReadFile(filepath.Join(shipped, "dashboard.json"))), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	if len(queries) < 10 {
		t.Fatalf("only %d queries were found", len(queries))
	}
	return queries
}

func TestTheDashboardAndTheRulesUseOnlyWhatIsExported(t *testing.T) {
	page, alerts := scrape(t), string(testkit.Must(os.ReadFile(filepath.Join(shipped, "alerts.yml"))))
	selector, label := regexp.MustCompile(`(?:by \(([^)]*)\) \((?:\w+\()?)?(larchway_\w+)(\{[^}]*)?`), regexp.MustCompile(`(\w+)(?:=|!|,|$)`)
	for _, found := range selector.FindAllStringSubmatch(alerts+strings.Join(dashboardQueries(t), "\n"), -1) {
		series := regexp.MustCompile(`(?m)^` + found[2] + `[{ ].*`).FindString(page)
		if series == "" {
			t.Errorf("%s is not exported", found[2])
		}
		for _, name := range label.FindAllStringSubmatch(found[3]+" "+found[1], -1) {
			if !regexp.MustCompile(`[{,]` + name[1] + `="`).MatchString(series) {
				t.Errorf("%s has no label %s", found[2], name[1])
			}
		}
	}
	tests := string(testkit.Must(os.ReadFile(filepath.Join(shipped, "alerts_test.yml"))))
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(alerts, -1) {
		if !strings.Contains(tests, "alertname: "+alert[1]+"\n") {
			t.Errorf("no test makes %s fire", alert[1])
		}
	}
}

func TestPromtoolAcceptsTheMetricsTheRulesAndTheDashboard(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("needs promtool; Debian's package is prometheus")
	}
	run := func(input string, args ...string) {
		cmd := exec.Command(promtool, args...)
		cmd.Dir, cmd.Stdin = shipped, strings.NewReader(input)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %v\n%s", args, err, out)
		}
	}
	run(strings.Join(regexp.MustCompile(`(?m)^(# \w+ )?larchway_.*\n`).FindAllString(scrape(t), -1), ""), "check", "metrics")
	run("", "check", "config", "prometheus.yml")
	run("", "test", "rules", "alerts_test.yml")

	asRules := "groups:\n- name: dashboard\n  rules:\n"
	for i, query := range dashboardQueries(t) {
		asRules += fmt.Sprintf("  - {record: panel%d, expr: %q}\n", i, query)
	}
	file := filepath.Join(t.TempDir(), "dashboard.yml")
	testkit.Check(t, os.WriteFile(file, []byte(asRules), 0o600))
	run("", "check", "rules", file)
}
