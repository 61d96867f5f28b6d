package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/cli"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/kit"
)

func nodeBulkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bulk NET --list FILE --out DIR",
		Short: "Add the nodes in a list, and write their files and a script that starts them",
		Long: `Add the nodes in a list. Each line has a name, a role and an address, and then any
flags of "node add". Put a value that holds a space in quotes. # starts a comment.

    e1  exit   192.0.2.1:7000    --zone ams
    r1  relay  203.0.113.1:443   --spare 203.0.113.2:443

Nodes that the network already has are left as they are, and one that was retired stays so.
To grow, add lines, and run this and the script again. Each node's file is written afresh
from the folder, and your edits in it are signed. Each exit gets a firewall, which follows
the fleet from then on.`,
		Example: `  larchway node bulk mynet --list nodes.txt --out servers --operator-from 198.51.100.7/32
  sh servers/deploy.sh larchway_1.0.0_amd64.deb`,
	}
	list := inputFlag(cmd, "list", "the `file` of nodes", shortText)
	out := cmd.Flags().String("out", "", "the `folder` to write to; it holds the nodes' keys")
	cmd.Flags().StringSlice("operator-from", nil, "a `range` from which operators and monitors call exits, or '' for any (default: as it is, and at first any)")
	requireFlags(cmd, "list", "out")
	return upToDate(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		var operators *[]netip.Prefix
		if flag := cmd.Flags().Lookup("operator-from"); flag.Changed {
			ranges, err := parseEach(flag, parseRange)
			if err != nil {
				return fmt.Errorf("--operator-from: %w", err)
			}
			operators = &ranges
		}
		listed, err := parseNodeList(list.content)
		if err != nil {
			return fmt.Errorf("%s: %w", list.path, err)
		}
		for _, spec := range listed {
			if err := a.Recover(kit.NodeFile(*out, spec.Name)); err != nil {
				return err
			}
		}
		specs, skipped, err := a.Newcomers(listed)
		if err != nil {
			return fmt.Errorf("%s: %w", list.path, err)
		}
		w := cmd.ErrOrStderr()
		for _, why := range skipped {
			fmt.Fprintln(w, "Left out:", why)
		}
		if _, missing := os.Lstat(*out); missing != nil {
			defer a.HandBack(*out)
		}
		if err := addNodes(w, a, specs, *out); err != nil {
			return err
		}
		warnings, err := kit.Write(*out, a, operators)
		for _, warning := range warnings {
			fmt.Fprintln(w, "Warning:", warning)
		}
		if err == nil {
			fmt.Fprintf(w, "Added %d node(s), making %d. To start them: sh %s PACKAGE.deb\n", len(specs), len(a.InService()), filepath.Join(*out, kit.Script))
		}
		return err
	})
}

func addNodes(w io.Writer, a *authority.Authority, specs []authority.NodeSpec, dir string) error {
	for _, spec := range specs {
		if err := kit.CheckName(spec.Name); err != nil {
			return err
		}
	}
	weak := map[string]bool{}
	for i, spec := range specs {
		if _, err := a.AddNode(spec, kit.NodeFile(dir, spec.Name)); err != nil {
			return fmt.Errorf("%s: %w; %d node(s) were added, so mend the list and run this again", spec.Name, err, i)
		}
		for _, weakness := range a.Weaknesses(spec) {
			if !weak[weakness] {
				weak[weakness] = true
				fmt.Fprintf(w, "Weak spot, first in %s: %s\n", spec.Name, weakness)
			}
		}
	}
	return nil
}

// parseNodeList returns the listed nodes, exits first.
func parseNodeList(text string) (specs []authority.NodeSpec, err error) {
	listed := map[string]int{} // the line of each name
	err = textfile.EachLine(strings.NewReader(text), func(n int, line string) error {
		words, err := splitWords(line)
		if len(words) == 0 {
			return err
		}
		spec, err := parseNodeLine(words)
		if err == nil && listed[spec.Name] != 0 {
			return fmt.Errorf("%s is on line %d too", spec.Name, listed[spec.Name])
		}
		specs, listed[spec.Name] = append(specs, spec), n
		return err
	})
	if err == nil && len(specs) == 0 {
		return nil, errors.New("it lists no nodes")
	}
	slices.SortStableFunc(specs, func(a, b authority.NodeSpec) int { return cmp.Compare(a.Role, b.Role) })
	return specs, err
}

const quoted = `"([^"]*)"|'([^']*)'|“([^”]*)”|‘([^’]*)’`

var (
	quotedPattern = regexp.MustCompile(quoted)
	wordPattern   = regexp.MustCompile(`(?:` + quoted + `|[^\s\pZ#])+|#`)
)

// splitWords takes quotes as a shell does, and as a word processor curls them. A backslash is kept, since Windows has those in paths.
func splitWords(line string) (words []string, _ error) {
	for _, word := range wordPattern.FindAllString(line, -1) {
		if word == "#" {
			break
		} else if strings.ContainsAny(quotedPattern.ReplaceAllString(word, ""), `"'“”‘’`) {
			return nil, fmt.Errorf("%s has a quote that is not closed", word)
		}
		words = append(words, quotedPattern.ReplaceAllString(word, "$1$2$3$4"))
	}
	return words, nil
}

func parseNodeLine(words []string) (authority.NodeSpec, error) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	addNodeFlags(flags)
	checkOnce := cli.OnceEach(flags)
	if err := flags.Parse(words); err != nil {
		return authority.NodeSpec{}, err
	}
	if flags.NArg() != 3 {
		return authority.NodeSpec{}, errors.New("want a name, exit or relay, and IP:PORT, with spaces between them")
	}
	if err := errors.Join(flags.Set("addr", flags.Arg(2)), checkOnce()); err != nil {
		return authority.NodeSpec{}, err
	}
	spec, err := newNodeSpec(flags, flags.Arg(0), strings.ToLower(flags.Arg(1)))
	if err == nil && spec.Role == fleet.RoleRelay && !flags.Changed("hide-from-scans") {
		spec.Settings.HideFromScans = !spec.Settings.OwnCertificate()
	}
	return spec, err
}
