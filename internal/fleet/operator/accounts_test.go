package operator_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
)

// usage returns an account's live sessions and bytes this month.
func (d desk) usage(name string) (sessions, bytes int) {
	_, row, _ := strings.Cut(string(d.run("user", "usage")), "\n"+name+"\t")
	testkit.Must(fmt.Sscan(row, &sessions, &bytes))
	return sessions, bytes
}

func TestAQuotaWarnsThenEndsAndCanBeRaised(t *testing.T) {
	d, client := newDesk(t, 2, 2)
	d.run("user", "set", "--name", client.Name, "--quota", "1MB", "--expires", "2d")
	if warning := d.event(client, report.AccountWarning, 1).Reason; !strings.Contains(warning, "expires at") {
		t.Errorf("warned %q", warning)
	}
	for bytes := 0; bytes < 800_000; _, bytes = d.usage(client.Name) {
		for range (820_000-bytes)/16_000 + 1 { // a fetch is at most that large, so this stays under the quota
			d.check(client.User().Fetch(d.ctx))
		}
		time.Sleep(6 * time.Second) // exits count every five
	}
	if warning := d.event(client, report.AccountWarning, 2).Reason; !strings.Contains(warning, "of this month's 1.0 MB") {
		t.Errorf("warned %q", warning)
	}
	for client.User().Fetch(d.ctx) == nil {
	}
	d.check(client.Stop(d.ctx))
	for _, exit := range d.bed.Exits {
		d.check(exit.Stop(d.ctx))
		d.check(exit.Start())
	}
	for _, exit := range d.bed.Exits {
		d.check(exit.Ready(d.ctx))
	}
	if sessions, bytes := d.usage(client.Name); sessions != 0 || bytes < 1e6 {
		t.Errorf("after a restart: %d sessions and %d bytes", sessions, bytes)
	}
	d.run("user", "set", "--name", client.Name, "--quota", "")
	d.check(client.Start())
	d.event(client, report.SessionStarted, 2)
	d.check(client.User().Fetch(d.ctx))
	if sessions, _ := d.usage(client.Name); sessions != 1 {
		t.Errorf("%d sessions", sessions)
	}
}

func TestAnAccountMovesToAnotherPoolWithNoNewLink(t *testing.T) {
	d, client := newDesk(t, 2, 2)
	staff := testkit.Must(d.bed.AddRelay(d.ctx))
	d.run("node", "set", "--name", staff.Name, "--pool", "staff", "--out", filepath.Join(t.TempDir(), "staff.toml"))
	if users := d.run("node", "users", "--name", staff.Name); len(users) != 0 {
		t.Errorf("the new pool has %q", users)
	}
	d.run("user", "set", "--name", client.Name, "--pool", "staff")
	if users, relays := d.run("node", "users", "--name", staff.Name), d.run("user", "relays", "--name", client.Name); string(users) != client.Name+"\n" ||
		strings.Count(string(relays), "always") != 1 || !strings.Contains(string(relays), staff.Name+" ") {
		t.Errorf("the relay has %q, and the account\n%s", users, relays)
	}
	time.Sleep(2 * time.Second) // for the list to arrive
	for _, relay := range d.bed.Relays[:2] {
		relay.Kill()
	}
	d.check(client.User().Fetch(d.ctx))

	out := filepath.Join(t.TempDir(), "invites.csv")
	d.run("user", "reinvite", "--all", "--out", out)
	if text := string(testkit.Must(os.ReadFile(out))); !strings.HasPrefix(text, client.Name+",larchway://") {
		t.Errorf("wrote %q", text)
	}
}

func TestAMonitorSeesLaterNodesUntilItIsRevoked(t *testing.T) {
	d, _ := newDesk(t, 2, 1)
	file := filepath.Join(t.TempDir(), "monitor.json")
	d.run("fleet", "monitor", "--out", file)
	testkit.Must(d.bed.AddRelay(d.ctx))
	var s operator.Survey
	testkit.Eventually(t, "both relays", func() bool {
		d.check(json.Unmarshal(testkit.Must(d.bed.Operate(d.ctx, "fleet", "status", file, "--json")), &s))
		return len(s.Relays) == 2 && s.Relays[1].Health == operator.HealthOK && s.Exits[0].InSync && s.Exits[1].InSync
	})
	if s.Relays[0].Name != d.bed.Relays[0].Name || s.Relays[1].Name != "relay:4" {
		t.Errorf("the monitor sees\n%s", s)
	}
	var m authority.Monitor
	d.check(statefile.Load(file, authority.MonitorVersion, &m))
	if _, err := d.bed.Operate(d.ctx, "fleet", "monitor", d.bed.Net, "--revoke", strconv.Itoa(int(m.ID^1))); err == nil {
		t.Error("a mistyped number was reported as revoked")
	}
	d.run("fleet", "monitor", "--revoke", strconv.Itoa(int(m.ID)))
	if out, err := d.bed.Operate(d.ctx, "fleet", "status", file); err == nil {
		t.Errorf("a revoked monitor sees\n%s", out)
	}
}
