package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/testkit"
)

var rewriteReference = flag.Bool("rewrite", false, "write docs/reference/commands.md from the commands' help")

const referenceHead = `# Commands and flags

This page is made from the program's own help, and ` + "`larchway COMMAND --help`" + ` adds examples. The commands under ` + "`larchway lab`" + ` are in [The lab](../design/lab.md).
After you change a command, run ` + "`go test ./cmd/larchway -run TestTheReferenceHasEveryFlag -rewrite`" + `.
`

func TestTheReferenceHasEveryFlag(t *testing.T) {
	const path = "../../docs/reference/commands.md"
	var page strings.Builder
	page.WriteString(referenceHead)
	describeCommands(&page, root)
	if *rewriteReference {
		testkit.Check(t, os.WriteFile(path, []byte(page.String()), 0o600))
	}
	if string(testkit.Must(os.ReadFile(path))) != page.String() {
		t.Errorf("%s is out of date; run this test with -rewrite", path)
	}
	for _, want := range []string{"\n## setup\n", "\n## setup hop\n"} {
		if !strings.Contains(page.String(), want) {
			t.Errorf("it lacks %q", want)
		}
	}
	if home, err := os.UserHomeDir(); err == nil && strings.Contains(page.String(), "`"+filepath.Join(home, "larchway-net")) {
		t.Error("it names this user's home, and so is out of date for every other")
	}
}

func describeCommands(page *strings.Builder, parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		if cmd.Hidden || slices.Contains([]string{"lab", "help", "completion"}, cmd.Name()) {
			continue
		}
		if takesArguments := cmd.Use != cmd.Name(); takesArguments || !cmd.HasSubCommands() {
			fmt.Fprintf(page, "\n## %s\n\n%s.\n\n    %s %s\n", strings.TrimPrefix(cmd.CommandPath(), "larchway "), cmd.Short, parent.CommandPath(), cmd.Use)
			describeFlags(page, cmd)
		}
		describeCommands(page, cmd)
	}
}

func describeFlags(page *strings.Builder, cmd *cobra.Command) {
	cell := strings.NewReplacer("|", `\|`, "*", `\*`, "<", `\<`, "\n", " ")
	head := "\n| Flag | Meaning | Default |\n|---|---|---|\n"
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if f.Hidden || f.Name == "help" {
			return
		}
		value, meaning := pflag.UnquoteUsage(f)
		usual := "`" + f.DefValue + "`"
		if strings.HasPrefix(cmd.CommandPath(), "larchway setup") && f.Name == "net" { // it is in this user's home
			usual = "`~/" + filepath.Base(f.DefValue) + "`"
		}
		switch f.DefValue {
		case "", "0", "0s", "false", "[]":
			usual = ""
		}
		fmt.Fprintf(page, "%s| `%s` | %s | %s |\n", head, strings.TrimSpace("--"+f.Name+" "+value), cell.Replace(meaning), usual)
		head = ""
	})
}
