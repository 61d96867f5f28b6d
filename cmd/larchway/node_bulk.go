package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/kit"
)

func nodeBulkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bulk NET --list FILE --out DIR",
		Short: "Add the nodes in a list, and write their files, firewall rules and a script that starts them",
		Long: `Add the nodes in a list. Each line has a name, a role and an address, and then any
flags of "node add", whose values cannot hold spaces. # starts a comment.

    e1  exit   192.0.2.1:7000    --zone ams
    r1  relay  203.0.113.1:443   --spare 203.0.113.2:443

Nodes that the network already has are left as they are. So to grow, add lines, and run
this and the script again: the exits' firewalls must learn of the newcomers.`,
		Example: `  larchway node bulk mynet --list nodes.txt --out servers --operator-from 198.51.100.7/32
  sh servers/deploy.sh larchway_1.0.0_amd64.deb`,
	}
	list := cmd.Flags().String("list", "", "the `file` of nodes")
	out := cmd.Flags().String("out", "", "the `folder` to write to; it holds the nodes' keys")
	cmd.Flags().StringSlice("operator-from", nil, "a `range` from which operators and monitors call exits (default: any)")
	requireFlags(cmd, "list", "out")
	return withAuthority(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		operators, err := parseEach(cmd.Flags().Lookup("operator-from"), parseRange)
		if err != nil {
			return fmt.Errorf("--operator-from: %w", err)
		}
		specs, err := readNodeList(a, *list)
		if err != nil {
			return err
		}
		weak := map[string]bool{}
		for i, spec := range specs {
			if _, err := a.AddNode(spec, filepath.Join(*out, spec.Name+".toml")); err != nil {
				return fmt.Errorf("%s: %w; %d node(s) were added, so mend the list and run this again", spec.Name, err, i)
			}
			for _, weakness := range a.Weaknesses(spec) {
				if !weak[weakness] {
					weak[weakness] = true
					fmt.Fprintf(cmd.ErrOrStderr(), "Weak spot, first in %s: %s\n", spec.Name, weakness)
				}
			}
		}
		return writeKit(cmd, a, *out, operators, len(specs))
	})
}

func writeKit(cmd *cobra.Command, a *authority.Authority, dir string, operators []netip.Prefix, added int) error {
	nodes := slices.DeleteFunc(a.Nodes(), func(n *authority.Node) bool { return n.State == fleet.Retired })
	if err := kit.Write(dir, nodes, operators); err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Added %d node(s), making %d. To start them: sh %s PACKAGE.deb\n", added, len(nodes), filepath.Join(dir, kit.Script))
	return nil
}

// readNodeList returns the listed nodes that the network lacks, exits first.
func readNodeList(a *authority.Authority, path string) (specs []authority.NodeSpec, err error) {
	file, err := openInput(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	listed := map[string]int{} // the line of each name
	err = textfile.EachLine(file, func(n int, line string) error {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			return nil
		}
		spec, err := parseNodeLine(words)
		old, unknown := a.Node(spec.Name)
		switch {
		case err != nil:
			return err
		case listed[spec.Name] != 0:
			return fmt.Errorf("%s is on line %d too", spec.Name, listed[spec.Name])
		case unknown != nil:
			specs = append(specs, spec)
		case old.Role != spec.Role || old.Addr != spec.Addr && old.Record.Moves == 0:
			return fmt.Errorf("%s is already the %s at %s; \"larchway node set\" changes a node", old.Name, old.Role, old.Addr)
		}
		listed[spec.Name] = n
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if len(listed) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	slices.SortStableFunc(specs, func(a, b authority.NodeSpec) int { return cmp.Compare(a.Role, b.Role) })
	return specs, nil
}

func parseNodeLine(words []string) (authority.NodeSpec, error) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	addNodeFlags(flags)
	checkOnce := onceEach(flags)
	if err := flags.Parse(words); err != nil {
		return authority.NodeSpec{}, err
	}
	if flags.NArg() != 3 {
		return authority.NodeSpec{}, errors.New("want a name, exit or relay, and IP:PORT, with spaces between them")
	}
	if err := errors.Join(flags.Set("addr", flags.Arg(2)), checkOnce()); err != nil {
		return authority.NodeSpec{}, err
	}
	return newNodeSpec(flags, flags.Arg(0), strings.ToLower(flags.Arg(1)))
}
