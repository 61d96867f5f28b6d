package nodefile_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func sampleNodes(t testing.TB) (exit, relay *nodefile.Node) {
	a := testkit.Must(authority.Init(t.TempDir()))
	defer a.Close()
	exit = testkit.Must(a.AddNode(authority.NodeSpec{
		Role: fleet.RoleExit, Name: "e1", Addr: netip.MustParseAddrPort("192.0.2.1:7000"),
		Settings: &nodefile.Settings{
			Listen: netip.MustParseAddrPort("[::]:7100"), Metrics: "off", DrainTime: 90 * time.Second, Memory: 1536 << 20,
			MaxSessions: 7, AllowDest: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("fd00::/8")}, AllowSMTP: true,
		},
	}, ""))
	settings := nodefile.Defaults(fleet.RoleRelay)
	settings.SiteDir = "C:\\sites\\\"Zoë\" <#1>\n"
	relay = testkit.Must(a.AddNode(authority.NodeSpec{
		Role: fleet.RoleRelay, Name: "r1", Addr: netip.MustParseAddrPort("192.0.2.2:443"), Settings: &settings,
	}, ""))
	return exit, relay
}

func TestFileSurvivesEditors(t *testing.T) {
	exit, relay := sampleNodes(t)
	path := filepath.Join(t.TempDir(), "node.toml")
	for _, want := range []*nodefile.Node{exit, relay} {
		text := string(want.Marshal())
		for name, variant := range map[string]string{
			"as written": text,
			"Notepad":    "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
			"indented":   strings.ReplaceAll(text, "\n", " \n\t"),
		} {
			if err := os.WriteFile(path, []byte(variant), 0o600); err != nil {
				t.Fatal(err)
			}
			got, err := nodefile.Load(path, want.Role)
			if err != nil {
				t.Fatalf("%s, %s: %v", want.Role, name, err)
			}
			if !reflect.DeepEqual(got.Settings, want.Settings) || !got.NoiseKey.Equal(want.NoiseKey) || !reflect.DeepEqual(got.Records(), want.Records()) {
				t.Errorf("%s, %s: got %+v, want %+v", want.Role, name, got.Settings, want.Settings)
			}
		}
	}
	if _, err := nodefile.Load(path, fleet.RoleExit); err == nil || !strings.Contains(err.Error(), "larchway relay") {
		t.Errorf("a relay's file for an exit: %v", err)
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	exit, relay := sampleNodes(t)
	for _, c := range []struct {
		node            *nodefile.Node
		key, line, want string
	}{
		{exit, "memory", `memory = "lots"`, "not a size"},
		{exit, "memory", `memory = 2048`, "not a size"},
		{exit, "memory", `memory = "64MiB"`, "at least 128MiB"},
		{exit, "memory", `memory = "1,5GiB"`, "not a size"},
		{exit, "memory", `memory = 2GiB`, "toml"},
		{exit, "memory", `version = 1`, "already"},
		{exit, "memory", `memroy = "2GiB"`, "unknown key"},
		{exit, "memory", `[limits]`, "no tables"},
		{exit, "memory", `site-dir = "/srv"`, "unknown key"},
		{exit, "memory", `addr = "192.0.2.9:1"`, "node set"},
		{exit, "max-sessions", `Max_Sessions = 5`, "did you mean max-sessions"},
		{exit, "max-sessions", `max-sessions = -1`, "at least 0"},
		{exit, "max-sessions", `max-sessions = 1.5`, "whole number"},
		{exit, "drain-time", `drain-time = 30`, "with its unit"},
		{exit, "allow-dest", `allow-dest = ["10.0.0.0/33"]`, "10.0.0.0/33"},
		{exit, "allow-smtp", `allow-smtp = "no"`, "true or false"},
		{exit, "listen", `listen = "example.org:7000"`, "IP address and port"},
		{exit, "listen", `listen = "0.0.0.0:65535"`, "two ports"},
		{exit, "listen", `listen = ["0.0.0.0:1"]`, "one value"},
		{exit, "version", `version = 2`, "reads version 1"},
		{exit, "credentials", `credentials = """A`, "damaged"},
		{relay, "site-proxy", `site-proxy = "example.org"`, "URL"},
		{relay, "site-proxy", `site-proxy = "https://example.org"`, "one site"},
		{relay, "cert-file", `cert-file = "c.pem"`, "key-file"},
		{relay, "acme", `acme = true`, "node set"},
	} {
		text := string(c.node.Marshal())
		at := regexp.MustCompile(`(?m)^` + c.key + ` = .*$`).FindStringIndex(text)
		prefix := fmt.Sprintf("n.toml:%d: ", 1+strings.Count(text[:at[0]], "\n"))
		_, err := nodefile.Parse("n.toml", []byte(text[:at[0]]+c.line+text[at[1]:]))
		if err == nil || !strings.HasPrefix(err.Error(), prefix) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %s...%s", c.line, err, prefix, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	exit, relay := sampleNodes(f)
	f.Add(exit.Marshal())
	f.Add(relay.Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if n, err := nodefile.Parse("n.toml", data); err == nil {
			if again, err := nodefile.Parse("n.toml", n.Marshal()); err != nil || !reflect.DeepEqual(again.Settings, n.Settings) {
				t.Fatalf("the settings changed in a round trip: %v", err)
			}
		}
	})
}
