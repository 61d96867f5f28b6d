package clientcmd

import (
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
)

func TestSpacesAroundAPasswordAreNotPartOfIt(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.Check(t, os.WriteFile("secret", []byte("\n two words \t\r\n"), 0o600))
	equal(t, "password", testkit.Must(readPassword("secret")), "two words")
}

func TestAnEmptyNameForThePasswordFileIsRefused(t *testing.T) {
	for _, cmd := range []*cobra.Command{clientCommand(), statusCommand()} {
		testkit.Check(t, cmd.ParseFlags([]string{"--state", t.TempDir(), "--password-file", ""}))
		cmd.SetContext(t.Context())
		if err := cmd.RunE(cmd, []string{"no link"}); err == nil || !strings.Contains(err.Error(), "--password-file is empty") {
			t.Errorf("%s: got %v", cmd.Name(), err)
		}
	}
}

func TestRuleFlags(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.Check(t, os.WriteFile("sites.ru", []byte("news.test\n"), 0o600))
	read := func(args string) (*rules.Set, error) {
		var f ruleFlags
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		f.add(flags)
		testkit.Check(t, flags.Parse(strings.Fields(args)))
		return f.read(netip.Addr{})
	}
	for args, want := range map[string]string{
		"--direct sites.ru": "use --direct-file", "--block missing.txt": "use --block-file",
		"--rules sites.ru": "give a plain list to", "--tunnel-only": "would tunnel nothing",
		"--tunnel-only --tunnel-file " + os.DevNull: "would tunnel nothing", "--tunnel-only --tunnel-file missing.txt": "missing.txt",
		"--tunnel-only --tunnel chat.test --tunnel-file " + os.DevNull: os.DevNull + ": it is empty",
		"--tunnel-only --tunnel chat.test --rules " + os.DevNull:       os.DevNull + ": it is empty",
	} {
		if _, err := read(args); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", args, err, want)
		}
	}
	set := testkit.Must(read("--tunnel-only --tunnel-file sites.ru --block ads.news.test"))
	for name, want := range map[string]rules.Action{"www.news.test": rules.Tunnel, "ads.news.test": rules.Block, "other.test": rules.Direct} {
		equal(t, name, set.Match(dest.Addr{Name: name}), want)
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestABadLANIsRefusedBeforeAnythingChanges(t *testing.T) {
	for args, want := range map[string]string{
		"--vpn ppp[":                        `--vpn: "ppp[" is not the name of a network interface`,
		"--lan br-lan":                      "--lan needs --tun",
		"--tun --lan br-lan,192.168.1.0/24": `"192.168.1.0/24" is not the name of a network interface`,
	} {
		cmd := clientCommand()
		testkit.Check(t, cmd.ParseFlags(append(strings.Fields(args), "--state", t.TempDir())))
		cmd.SetContext(t.Context())
		if err := cmd.RunE(cmd, []string{"no link"}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", args, err)
		}
	}
}
