package testkit

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// KnownIssue marks a test that shows a bug listed in docs/known-issues.md, and is expected to fail.
// Every line that it reports or logs must match the regular expression failure, so it uses Remark for
// anything else. Another failure, a panic or a data race fails it. A pass does not, since some bugs are races.
//
// The test runs in a process of its own, and is then skipped in this one with its outcome. That is also
// appended to the file that LARCHWAY_KNOWN_ISSUES names, since go test hides the log of a skipped test.
// The quick run leaves it out.
func KnownIssue(t testing.TB, failure, issue string) {
	t.Helper()
	if isApart(t) {
		return
	}
	Slow(t)
	out, err := runApart(t)
	outcome := "fails, as expected"
	if err != nil {
		if other := otherFailure(string(out), err, regexp.MustCompile(failure)); other != "" {
			t.Fatalf("it is expected to fail only with %#q, but: %s\n%s", failure, other, out)
		}
	} else if strings.Contains(string(out), "--- SKIP: "+t.Name()+" ") {
		outcome = "was skipped"
	} else {
		outcome = "PASSED, so its bug is fixed or did not show"
	}
	t.Skipf("%s%s", reportOutcome(t, outcome, issue), out)
}

// KnownLimit is KnownIssue for a limit that no design can rule out. The manual states it on
// the page that it concerns, and journal/limits-and-their-tests.md says which page that is.
func KnownLimit(t testing.TB, failure, limit string) {
	t.Helper()
	KnownIssue(t, failure, "(a limit) "+limit)
}

// Remark logs something that KnownIssue does not take for a failure.
func Remark(t testing.TB, format string, args ...any) {
	_, _ = fmt.Fprintf(t.Output(), format+"\n", args...)
}

// A message begins with its place in the source, and its further lines are indented more deeply.
var messageStart = regexp.MustCompile(`^( +)\S+\.go:\d+: ?`)

// otherFailure says how a test that ended with err did not fail as expected, if so.
func otherFailure(output string, err error, expected *regexp.Regexp) string {
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 {
		return err.Error()
	}
	other, further := "it did not say why it failed", ""
	for line := range strings.Lines(output) {
		if start := messageStart.FindStringSubmatch(line); start != nil {
			line, further = line[len(start[0]):], start[1]+"    "
		} else if further == "" || !strings.HasPrefix(line, further) {
			further = ""
			continue
		}
		if line = strings.TrimSpace(line); !expected.MatchString(line) {
			return fmt.Sprintf("it said %q", line)
		}
		other = ""
	}
	return other
}

// KnownFailure takes the place of t.Error for one check that a bug in docs/known-issues.md
// fails now and then. It is reported as KnownIssue's outcomes are, and the test's other checks stand.
func KnownFailure(t testing.TB, issue, what string) {
	t.Helper()
	Remark(t, "%s", reportOutcome(t, "failed one check, as it may ("+what+")", issue))
}

func reportOutcome(t testing.TB, outcome, issue string) string {
	line := fmt.Sprintf("%s %s: %s\n", t.Name(), outcome, issue)
	if path := os.Getenv("LARCHWAY_KNOWN_ISSUES"); path != "" {
		report, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		Check(t, err)
		defer report.Close()
		_, err = report.WriteString(line)
		Check(t, err)
	}
	return line
}
