package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/firewall"
	"larchway.example/larchway/internal/fleet/kit"
	"larchway.example/larchway/internal/fleet/nodefile"
)

var errNoOtherExit = errors.New("no other exit answers now, so nobody could tell the relays")

// A nodeSet is one run of "node set".
type nodeSet struct {
	name, out    string
	keepSettings bool
	vacated      bool
}

func nodeSetCommand() *cobra.Command {
	var s nodeSet
	cmd := &cobra.Command{
		Use:   "set NET --name NAME",
		Short: "Change a node's address, disguise or settings, and write its file again",
		Long: `Change a node, write its file again, and tell the running exits, which tell the
clients. The node keeps its id and keys. Edits in the file at --out are kept.

A running node takes up the change by itself, and no older file undoes it. A relay
restarts its listeners if it must. An exit takes up listen, metrics, memory, resolver,
start-alone and the mirror's settings when it is next restarted, and needs the new
file only for a new address. --spare and --move-within replace the lists that it had.

An exit that is given another address stops when it hears of it. So one that
answers is drained first, and its open streams have its drain time to finish, as
after SIGTERM. For longer, run "larchway node drain --wait" first. --offline does
not drain it. A network's only exit cannot be told, and its relays need new files.`,
		Example: `  larchway node set mynet --name r1 --addr 192.0.2.77:443
  larchway node set mynet --name r1 --server-name cdn.example.org --fingerprint firefox
  larchway node set mynet --name r1 --new-secret
  larchway node set mynet --name e1 --zone fra`,
	}
	cmd.Flags().StringVar(&s.name, "name", "", "the node to change")
	cmd.Flags().StringVar(&s.out, "out", "", "where to write the node's `file` (default NAME.toml)")
	cmd.Flags().Bool("new-secret", false, "relay: change its secret, and its generated name and certificate; only accounts in service learn them")
	cmd.Flags().BoolVar(&s.keepSettings, "keep-settings", false,
		"after a restore from a backup: use the settings in the folder or at --out, though the node's own may be later")
	addNodeFlags(cmd.Flags())
	requireFlags(cmd, "name")
	return then(publishingAfter(cmd, s.vacate, s.change), func(cmd *cobra.Command, err error) error {
		if err != nil && s.vacated {
			return errors.Join(err, s.reoccupy(cmd))
		}
		if s.vacated {
			// It may be stopped before it has told its relays, so they must hear from another exit before that moves too.
			ctxtime.Sleep(cmd.Context(), directory.NewsTime)
		}
		return err
	})
}

// A nodePlan is a node as the folder has it, its settings with the edits in its file, and the flags for both.
type nodePlan struct {
	node     *authority.Node
	settings *nodefile.Settings
	flags    *pflag.FlagSet
}

func (s *nodeSet) plan(flags *pflag.FlagSet, a *authority.Authority) (*nodePlan, error) {
	s.out = cmp.Or(s.out, s.name+".toml")
	known, _ := a.Node(s.name) // its file may yet bring the name
	if err := a.Recover(s.out); err != nil {
		return nil, err
	}
	if known != nil { // or replace its number
		history := a.History(known.ID)
		s.name = history[len(history)-1].Name
	}
	node, err := a.Node(s.name)
	if err != nil {
		return nil, err
	}
	if node.Unsure && node.Seed != nil && !s.keepSettings {
		return nil, fmt.Errorf("another copy of this folder has signed %s since, and may have changed its settings: "+
			"copy its file from its server to %s, or add --keep-settings to use the latest that the folder and that file have", s.name, s.out)
	}
	settings, err := a.EditedSettings(node, s.out, flags.Changed)
	return &nodePlan{node, settings, flags}, err
}

func (p *nodePlan) edit(spec *authority.NodeSpec, _ *fleet.State) error {
	spec.Settings = new(*p.settings)
	p.flags.Visit(func(f *pflag.Flag) { spec.Given = append(spec.Given, f.Name) })
	if err := applyNodeFlags(p.flags, spec); err != nil {
		return err
	}
	if spec.Pin != (carrier.Pin{}) && !p.flags.Changed("pin-cert") && !spec.Settings.SameCertificate(p.node.Settings) {
		return fmt.Errorf("clients pin the certificate of %s, and would refuse another: give --pin-cert with the new one, or --pin-cert '' for none", p.node.Name)
	}
	return nil
}

func (p *nodePlan) movesExit(to *nodefile.Node) bool {
	return p.node.Role == fleet.RoleExit && to.Addr() != p.node.Addr
}

func (s *nodeSet) change(cmd *cobra.Command, a *authority.Authority) error {
	p, err := s.plan(cmd.Flags(), a)
	if err != nil {
		return err
	}
	file, err := a.ChangeNode(s.name, s.out, p.edit)
	if err != nil {
		return err
	}
	if err := a.SignSources(); err != nil {
		return err
	}
	w := cmd.ErrOrStderr()
	fmt.Fprintf(w, "Wrote %s.\n", s.out)
	if file.Listen != p.settings.Listen && !cmd.Flags().Changed("listen") {
		fmt.Fprintf(w, "%s now listens on %s. If a forwarded port leads to %s, give that as --listen.\n", s.name, file.Listen, p.settings.Listen)
	}
	if p.movesExit(file) && len(a.ExitRecords()) == 1 {
		fmt.Fprintf(w, "%s is the only exit, so nobody can tell it or the relays of this. Stop it, and start it with that file. "+
			"Each relay then needs a new file and a restart: \"larchway node set\" writes one, and \"larchway node bulk\" all.\n", s.name)
	} else if p.movesExit(file) {
		fmt.Fprintf(w, "%s stops at its old address as soon as it hears of this. Start it with that file.\n", s.name)
	} else if keys := file.NeedRestart(*p.node.Settings); p.node.Role == fleet.RoleExit && len(keys) > 0 {
		fmt.Fprintf(w, "%s takes up %s when it is restarted.\n", s.name, strings.Join(keys, ", "))
	}
	if machine := file.Machine(); len(machine) > 0 && file.Addr().Addr() != p.node.Addr.Addr() && !cmd.Flags().Changed("machine") {
		fmt.Fprintf(w, "%s still logs in to %s for %s. If that is not its machine now, give --machine again, or --machine '' for none.\n", kit.Script, machine[0], s.name)
	}
	for _, warning := range kit.LockoutWarnings(s.name, firewall.Operators(p.node.Settings), firewall.Operators(&file.Settings)) {
		fmt.Fprintln(w, "Warning:", warning)
	}
	warnOfOpenPorts(cmd, a)
	return nil
}

// vacate drains an exit that the change would move. Relays and standbys follow its record
// at once, so it could not finish its streams afterwards.
func (s *nodeSet) vacate(cmd *cobra.Command, c contact) error {
	if !c.answered || !cmd.Flags().Changed("addr") {
		return nil
	}
	var moves bool
	var drainTime time.Duration
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error {
		p, err := s.plan(cmd.Flags(), a)
		if err != nil {
			return err
		}
		file, err := a.TryChange(s.name, s.out, p.edit)
		moves, drainTime = err == nil && p.movesExit(file), p.settings.DrainTime
		return err
	})
	if err != nil || !moves {
		return err
	}
	o, err := readFolder(cmd)
	if err != nil {
		return err
	}
	switch survey := o.Survey(cmd.Context()); {
	case survey.CanDrain(s.name):
		return s.drain(cmd, drainTime)
	case o.NumExits() > 1 && survey.Answered > 0 && !survey.AnswersBesides(s.name):
		return fmt.Errorf("%s has not been moved: %w: start another exit first, or add --offline and give each relay a new file", s.name, errNoOtherExit)
	}
	return cmd.Context().Err()
}

// drain returns when the exit is empty, silent or out of time.
func (s *nodeSet) drain(cmd *cobra.Command, limit time.Duration) error {
	ctx, w := cmd.Context(), cmd.ErrOrStderr()
	if !signal.Ignored(syscall.SIGHUP) { // a terminal that closes must not leave the exit drained
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	fmt.Fprintf(w, "Draining %s at its old address, for %v at most.\n", s.name, limit)
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error { return a.Vacate(s.name) })
	s.vacated = err == nil
	if s.vacated {
		err = publish(cmd)
	}
	if err != nil {
		return err
	}
	wait, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	unfinished := awaitDrained(wait, cmd, s.name)
	o, err := readFolder(cmd)
	if err == nil && !o.Survey(ctx).AnswersBesides(s.name) {
		err = cmp.Or(ctx.Err(), errNoOtherExit)
	}
	if err != nil {
		return fmt.Errorf("%s has not been moved: %w", s.name, err)
	}
	if unfinished != nil {
		fmt.Fprintf(w, "Moving it all the same, which resets the streams that are still open: %v\n", unfinished)
	}
	return nil
}

// reoccupy ends the drain for a move that has failed, even after Ctrl-C.
func (s *nodeSet) reoccupy(cmd *cobra.Command) error {
	cmd.SetContext(context.WithoutCancel(cmd.Context()))
	if err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error { return a.Reoccupy(s.name) }); err != nil {
		return fmt.Errorf("%s stays drained until \"larchway node drain --cancel\": %w", s.name, err)
	}
	return publish(cmd)
}
