package main

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// maxBulk bounds the names that one run holds in memory.
const maxBulk = 10_000_000

func userBulkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bulk NET --count N --out FILE",
		Short: "Issue many accounts, and write their invites to a CSV file",
		Long: `Issue many accounts on the same terms. Each line of the output is a name, a comma
and a link, about 1.5 KB in all. If any name is bad or taken, none is issued.`,
		Example: `  larchway user bulk mynet --count 1500000 --prefix u --expires 365d --out invites.csv
  larchway user bulk mynet --names-file staff.txt --pool staff --out staff.csv`,
	}
	f := cmd.Flags()
	count := f.Int("count", 0, "how many accounts, named PREFIX1, PREFIX2 and so on")
	prefix := f.String("prefix", "user", "the start of each name, with --count")
	namesFile := namesFlag(cmd)
	out := f.String("out", "", "the CSV `file` to create")
	requireFlags(cmd, "out")
	cmd.MarkFlagsOneRequired("count", "names-file")
	cmd.MarkFlagsMutuallyExclusive("count", "names-file")
	terms := issueFlags(cmd)
	var failing faults
	return issuing(cmd, failing.glance, func(cmd *cobra.Command, a *authority.Authority) error {
		account, err := terms()
		if err != nil {
			return err
		}
		names, err := bulkNames(namesFile, *prefix, *count)
		if err != nil {
			return err
		}
		dead := 0
		err = writeInvites(cmd, *out, len(names), func(each inviteSink) error {
			return a.AddUsers(names, account, func(name string, invite *fleet.Invite) error {
				if failing.dead(invite) {
					dead++
				}
				return each(name, failing.arrange(invite))
			})
		})
		if dead > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %d link(s) have no relay that works yet. Start the relays before you send them.\n", dead)
		}
		if n := len(a.Issued()); err != nil && n > 0 {
			return fmt.Errorf("stopped after %d of %d accounts, the last being %q; \"larchway user reinvite\" writes their links again. %w", n, len(names), names[n-1], err)
		}
		return err
	})
}

func bulkNames(namesFile *input[nameList], prefix string, count int) ([]string, error) {
	if namesFile.path != "" {
		return namesFile.content.names, nil
	}
	if count < 1 || count > maxBulk {
		return nil, fmt.Errorf("--count: it must be from 1 to %d", maxBulk)
	}
	names := make([]string, count)
	for i := range names {
		names[i] = prefix + strconv.Itoa(i+1)
	}
	return names, nil
}

type nameList struct {
	names   []string
	heading string
}

// namesFlag adds --names-file. It says what it made of the file, since not every heading can be known for one.
func namesFlag(cmd *cobra.Command) *input[nameList] {
	return inputFlag(cmd, "names-file", "a `file` of names, one a line", func(r io.Reader) (l nameList, err error) {
		l.names, l.heading, err = authority.ReadNames(r)
		if err != nil {
			return l, err
		}
		under := ""
		if l.heading != "" {
			under = fmt.Sprintf(" under the heading %q", l.heading)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Read %d name(s)%s, from %q to %q.\n", len(l.names), under, l.names[0], l.names[len(l.names)-1])
		return l, nil
	})
}

type inviteSink = func(name string, invite *fleet.Invite) error

// A lineCounter knows how many whole lines have reached a file, and where they end.
type lineCounter struct {
	file      *os.File
	lines     int
	size, end int64
}

func (c *lineCounter) Write(p []byte) (int, error) {
	n, err := c.file.Write(p)
	if last := bytes.LastIndexByte(p[:n], '\n'); last >= 0 {
		c.lines, c.end = c.lines+bytes.Count(p[:n], []byte("\n")), c.size+int64(last)+1
	}
	c.size += int64(n)
	return n, err
}

// writeInvites creates a CSV file of the invites that issue gives, which are about so many.
func writeInvites(cmd *cobra.Command, path string, many int, issue func(inviteSink) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	bar := progressbar.DefaultSilent(int64(many))
	if term.IsTerminal(int(os.Stderr.Fd())) {
		bar = progressbar.Default(int64(many), "Issuing")
	}
	written := &lineCounter{file: file}
	w, started := bufio.NewWriterSize(written, 1<<20), time.Now()
	err = issue(func(name string, invite *fleet.Invite) error {
		_, err := fmt.Fprintf(w, "%s,%s\n", name, invite)
		return errors.Join(err, bar.Add(1), cmd.Context().Err())
	})
	err = cmp.Or(err, w.Flush(), file.Truncate(written.end), file.Sync(), file.Close(), statefile.SyncDir(filepath.Dir(path)))
	switch {
	case err != nil && written.lines == 0:
		return errors.Join(err, os.Remove(path))
	case err != nil:
		return fmt.Errorf("%s has only the first %d links: %w", path, written.lines, err)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %d invites to %s in %s.\n", written.lines, path, time.Since(started).Round(time.Millisecond))
	return nil
}
