package clientcmd

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front/rules"
)

// ruleFlags are the client's flags that say what is tunnelled.
type ruleFlags struct {
	files      []string
	tunnelOnly bool
	actions    []*actionFlags
}

type actionFlags struct {
	action          rules.Action
	name, usage     string
	patterns, lists []string
}

func (f *ruleFlags) add(flags *pflag.FlagSet) {
	f.actions = []*actionFlags{
		{action: rules.Direct, name: "direct", usage: "reach outside the tunnel"},
		{action: rules.Tunnel, name: "tunnel", usage: "reach through the tunnel"},
		{action: rules.Block, name: "block", usage: "refuse"},
	}
	for _, a := range f.actions {
		flags.StringSliceVar(&a.patterns, a.name, nil, a.usage+" this domain or address range, `PATTERN` (repeatable)")
		flags.StringArrayVar(&a.lists, a.name+"-file", nil, a.usage+" every domain and range listed in `FILE` (repeatable)")
	}
	flags.StringArrayVar(&f.files, "rules", nil, "read lines such as \"direct bank.example\" from `FILE` (repeatable)")
	flags.BoolVar(&f.tunnelOnly, "tunnel-only", false, "tunnel only what a tunnel rule names, and reach the rest directly")
}

// read adds rules from the weakest source to the strongest: published lists, the
// user's own files, and flags. A valid resolver is always tunnelled.
func (f *ruleFlags) read(resolver netip.Addr) (*rules.Set, error) {
	set := new(rules.Set)
	var errs []error
	for _, a := range f.actions {
		errs = append(errs, readEach(a.lists, f.tunnelOnly && a.action == rules.Tunnel, func(r io.Reader, folder fs.FS) error { return set.ReadList(a.action, r, folder) }))
	}
	errs = append(errs, readEach(f.files, f.tunnelOnly, func(r io.Reader, _ fs.FS) error { return set.Read(r) }))
	for _, a := range f.actions {
		if i := slices.IndexFunc(a.patterns, looksLikeFile); i >= 0 {
			return nil, fmt.Errorf("--%s takes a domain or range, and %q looks like a file; use --%[1]s-file, or end a domain with a dot", a.name, a.patterns[i])
		}
		errs = append(errs, set.Add(a.action, a.patterns...))
	}
	if f.tunnelOnly && errors.Join(errs...) == nil {
		set.Default = rules.Direct
		if !set.Has(rules.Tunnel) {
			return nil, errors.New("--tunnel-only would tunnel nothing; name sites with --tunnel, or in a --tunnel-file or --rules file")
		}
	}
	if resolver.IsValid() {
		errs = append(errs, set.Add(rules.Tunnel, resolver.String()))
	}
	return set, errors.Join(errs...)
}

// checkStray refuses a word that stands beside the link and is no part of it. That
// would pass for text that was pasted with the link, but after a rule flag it is
// more likely a second value, as a shell's pattern gives.
func (f *ruleFlags) checkStray(args []string) error {
	used := len(f.files) > 0 || slices.ContainsFunc(f.actions, func(a *actionFlags) bool { return len(a.patterns)+len(a.lists) > 0 })
	if !used || len(args) < 2 {
		return nil
	}
	for _, i := range []int{0, len(args) - 1} {
		if _, err := fleet.ParsePasted(strings.Join(slices.Delete(slices.Clone(args), i, i+1), " ")); err == nil {
			return fmt.Errorf("%q is no part of the invite; a flag takes one value, so repeat the flag for each", args[i])
		}
	}
	return nil
}

func looksLikeFile(pattern string) bool {
	info, err := os.Stat(pattern)
	extensions := []string{".txt", ".lst", ".list", ".csv", ".conf", ".yaml", ".json"} // none is a top-level domain
	return err == nil && info.Mode().IsRegular() || slices.Contains(extensions, strings.ToLower(filepath.Ext(pattern)))
}

// readEach refuses a needed file that is empty or blank, as it is if its download failed.
func readEach(paths []string, needed bool, read func(file io.Reader, folder fs.FS) error) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		var head bytes.Buffer // it may be a pipe
		if needed && textfile.IsBlank(io.TeeReader(file, &head)) {
			err = errors.New("it is empty, so --tunnel-only would tunnel nothing that it should name; fetch it again, or put a # comment in it")
		} else {
			err = read(io.MultiReader(&head, file), os.DirFS(filepath.Dir(path)))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}
