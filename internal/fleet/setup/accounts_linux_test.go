package setup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

const noSecondHost = "no second host or CDN"

func addressIn(said string) string {
	return regexp.MustCompile(`https://\S+/[a-z2-7]{42}`).FindString(said)
}

func (w *world) operate(words ...string) string {
	w.Helper()
	out, _ := w.must(bedtest.Binary(w), append(words, filepath.Join(w.folder, "larchway-net"))...)
	return out
}

func TestTheFirstServerServesAddressesOnADelegatedKey(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, true)
	link, said := w.setUp("ada@" + first)
	address := w.address()
	if !strings.Contains(said, noSecondHost) || strings.Contains(said, "Warning") || addressIn(said) != "" {
		t.Fatal("it finds fault, offers a self-signed address, or does not say that there is no second host")
	}
	if page, _ := w.must("curl", "-ksS", "--noproxy", "*", address); !strings.Contains(page, link) {
		t.Errorf("the page lacks the link:\n%s", page)
	}
	w.connect(address)
	w.fetch()

	token := w.operate("accounts", "admin", "add", "--name", "bot")
	sell := func(name string) string {
		return w.onServer(first, `curl -sS --noproxy "*" -H "Authorization: Bearer `+token+`" 127.0.0.1:8000/api/user -d "{\"username\": \"`+name+`\"}"`)
	}
	if sold := sell("bob"); !strings.Contains(sold, `"subscription_url":"larchway://`) || addressIn(sold) != "" || w.reaches(site, first+":8000") {
		t.Errorf("the API is open to all, or answers %s", sold)
	}
	w.operate("pages", "set", "--url", first+":8443")
	if sold := sell("eve"); addressIn(sold) == "" {
		t.Errorf("once the operator has chosen the host, the API answers %s", sold)
	}
	advice := regexp.MustCompile(`panel, run "ssh (.*)", open (\S+) `).FindStringSubmatch(said)
	if advice == nil {
		t.Fatal("it does not say how to reach the panel")
	}
	w.spawn(w.desk, exec.Command("sh", "-c", "exec "+filepath.Join(w.folder, "ssh")+" "+advice[1]))
	if page, _ := w.must("curl", "-fsS", "--retry", "30", "--retry-delay", "1", "--retry-connrefused", "--noproxy", "*", advice[2]); !strings.Contains(page, "Log in") {
		t.Errorf("the panel is %s", page)
	}
	if page, _ := w.must("curl", "-ksS", "--noproxy", "*", address[:strings.LastIndex(address, "/")]+"/panel/"); strings.Contains(page, "Log in") {
		t.Error("the public port has the panel")
	}
	if log := w.onServer(first, "cat /run/units/larchway-accounts.log"); !strings.Contains(log, "running on a delegated key") {
		t.Errorf("its log is %s", log)
	}

	process := w.onServer(first, "cat /run/units/larchway-accounts")
	if _, again := w.setUp("ada@" + first); addressIn(again) != address || w.onServer(first, "cat /run/units/larchway-accounts") != process {
		t.Error("a second run changes the address, or restarts the service")
	}
	name := strings.Fields(strings.Split(w.operate("accounts", "key", "list"), "\n")[1])[0]
	w.operate("accounts", "key", "revoke", "--name", name)
	w.onServer(first, "rm /etc/larchway/accounts.env")
	if _, again := w.setUp("ada@" + first); addressIn(again) != address || strings.Contains(again, "Warning") {
		t.Error("a run does not mend a service that has lost its key and its flags")
	}
}

func TestAPagesURLThatCannotWorkIsRefused(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.refuses("--accounts-only ada@"+first, "needs exits")
	w.refuses("--pages-url http://my.example/ ada@"+first, "not a URL")
	w.refuses("--pages-url https://"+strings.Repeat("x", 50)+".example/ --pages-ip "+first+" ada@"+first, "under 100")
	w.refuses("--pages-url my.example --pages-ip "+first+" ada@"+first, "port 443 of the server is taken")
	if _, said := w.setUp("--pages-url my.example:8443 --pages-ip " + first + " ada@" + first); strings.Contains(said, "Warning") || !strings.HasPrefix(addressIn(said), "https://my.example:8443/") {
		t.Error("the port that it proposes does not work")
	}
}

func TestWithASecondHostUsersOutliveTheOnlyServer(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.addServer(3, false)
	w.setUp("ada@" + first)
	if _, said := w.setUp("--accounts-only ada@" + second); strings.Contains(said, noSecondHost) || strings.Contains(said, "Warning") {
		t.Error("it finds fault with a second host")
	}
	w.connect(w.operate("pages", "address", "--name", "first"))
	w.fetch()

	w.must("nft", `table ip gone { chain out { type filter hook postrouting priority 0; oifname "to1" drop; }; }`)
	for _, name := range []string{"r1", "e1", "e2"} {
		w.operate("node", "retire", "--offline", "--name", name)
	}
	if _, said := w.setUp("ada@11.22.3.2"); !strings.Contains(said, "accounts service's server too") {
		t.Error("it does not say that the service has lost the fleet")
	}
	w.setUp("ada@" + second)
	for replaced := time.Now(); ; {
		out, _, _ := w.run("curl", "-s", "-m", "3", "--noproxy", "", "--proxy", "socks5://127.0.0.1:1080", site)
		if strings.HasPrefix(out, "11.22.3.2") {
			t.Logf("back after %v", time.Since(replaced))
			return
		} else if time.Since(replaced) > 2*time.Minute {
			t.Fatalf("the user is not back:\n%s", testkit.Must(os.ReadFile(filepath.Join(w.folder, "events"))))
		}
	}
}
