package main

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/front/sitelist"
)

func fleetDomesticCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "domestic NET [--file FILE]",
		Short: "Publish the domestic sites that users may choose to reach directly, or print them",
		Long: `Sign a list of domestic sites, such as banks that refuse a foreign address, in place of the
earlier one. A client sends them outside the tunnel only if its user has switched the list on.
A file may have any form that the client's --direct-file takes. With no flag, it prints the list.`,
		Example: `  larchway fleet domestic mynet --file domains.txt --file ranges.txt
  larchway fleet domestic mynet --withdraw`,
	}
	files := cmd.Flags().StringArray("file", nil, "a `FILE` of domains and address ranges, or - for standard input; may be repeated")
	withdraw := cmd.Flags().Bool("withdraw", false, "publish an empty list, so that every site is tunnelled again")
	cmd.MarkFlagsMutuallyExclusive("file", "withdraw")
	var text []byte
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		if len(*files) > 0 {
			text, err = unlessInterrupted(cmd.Context(), func() ([]byte, error) { return draftDomestic(*files, cmd.ErrOrStderr()) }, func([]byte) {})
		}
		return err
	}
	return publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		changes := len(*files) > 0 || *withdraw
		if changes {
			if err := a.SetDomestic(text); err != nil {
				return err
			}
		}
		list, err := a.Domestic()
		if err != nil {
			return err
		}
		sites, err := rules.ParseDomestic(list.Text)
		if err != nil {
			return err
		}
		if len(list.Text) == 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), "The network has no list of domestic sites.")
		} else {
			fmt.Fprintln(cmd.ErrOrStderr(), sitelist.Summary(texts.Match(), list.Published(), sites))
		}
		if !changes {
			_, err = cmd.OutOrStdout().Write(list.Text)
		}
		return err
	})
}

// draftDomestic joins published lists, and warns of what it leaves out.
func draftDomestic(paths []string, warnings io.Writer) ([]byte, error) {
	const mostNamed = 10
	var draft rules.Draft
	for _, path := range paths {
		var folder fs.FS
		if path != "-" {
			folder = os.DirFS(filepath.Dir(path))
		}
		_, err := readInput(path, func(r io.Reader) (struct{}, error) { return struct{}{}, draft.Read(r, folder) })
		if err != nil {
			return nil, err
		}
	}
	if n := len(draft.LeftOut); n > 0 {
		fmt.Fprintf(warnings, "Private ranges, local names, worldwide top-level domains, keywords and regular expressions cannot be listed, so %d left out, such as: %s\n",
			n, strings.Join(draft.LeftOut[:min(n, mostNamed)], " "))
	}
	text, err := draft.Text()
	if err != nil {
		return nil, fmt.Errorf("the list is not published, since %w", err)
	}
	return text, nil
}
