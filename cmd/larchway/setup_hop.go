package main

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/setup"
)

// A hopSetup is one call of "larchway setup hop".
type hopSetup struct {
	setupRun
	name string
	hop  setup.Hop
}

func setupHopCommand(parent *cobra.Command) *cobra.Command {
	var r hopSetup
	cmd := &cobra.Command{
		Use:   "hop USER@HOST --name NAME",
		Short: "Put a hop on a server inside the country",
		Long: `Log in with ssh, and start a hop there. The network must already have its gates and an
inner relay. The server gets the program and the link of an account of its own, and no node's
file. Running it again mends what is missing, and gives the hop today's gates.

Whoever owns or rents that server can be identified, and it sees the address from which
you log in. Read docs/operate/hop.md first.`,
		Example: "  larchway setup hop root@203.0.113.7 --name h1",
		Args:    cobra.ExactArgs(1),
		RunE:    r.run,
	}
	f := cmd.Flags()
	f.StringVar(&r.name, "name", "", "the hop's `name`, as in its gates' pool hop:NAME")
	requireFlags(cmd, "name")
	f.StringVar(&r.net, "net", parent.Flag("net").DefValue, "the network's `folder`")
	f.StringVar(&r.addr, "addr", "", parent.Flag("addr").Usage)
	f.StringVarP(&r.identity, "identity", "i", "", parent.Flag("identity").Usage)
	f.StringVar(&r.program, "program", "", parent.Flag("program").Usage)
	f.BoolVar(&r.upgrade, "upgrade", false, "replace the program and restart the hop; its users' streams wait, and go on")
	return cmd
}

func (r *hopSetup) run(cmd *cobra.Command, args []string) (err error) {
	if err := fleet.CheckHopName(r.name); err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	var addr netip.Addr
	if r.addr != "" {
		if addr, err = parseIP(r.addr); err != nil {
			return fmt.Errorf("--addr: %w", err)
		}
	}
	var issue *cobra.Command
	err = r.call(cmd, upToDate(new(cobra.Command), func(_ *cobra.Command, a *authority.Authority) (err error) {
		r.hop, err = setup.FindHop(a, r.name)
		if err == nil {
			issue, err = r.chooseIssuer(a)
		}
		return err
	}))
	if err != nil {
		return err
	}
	target := setup.Target{Destination: args[0], Identity: r.identity, Messages: cmd.ErrOrStderr(), Password: func(again bool) ([]byte, error) { return askSudoPassword(cmd, again) }}
	r.server, err = setup.Open(cmd.Context(), target, addr)
	if err != nil {
		return err
	}
	defer r.server.Close()
	if err := r.server.CheckHop(r.hop); err != nil {
		return err
	}
	if err := r.install(cmd, issue); err != nil {
		return err
	}
	return r.checkHop(cmd)
}

func (r *hopSetup) accountName() string { return "hop-" + r.name }

// chooseIssuer returns the command that prints the hop's link, which makes its account if it has none in force.
func (r *hopSetup) chooseIssuer(a *authority.Authority) (*cobra.Command, error) {
	users, missing := a.FindUsers(r.accountName())
	if missing != nil || users[0].Revoked {
		add := userAddCommand()
		return add, add.Flags().Set("pool", fleet.GatePool(r.name))
	}
	if users[0].Pool != fleet.GatePool(r.name) {
		return nil, fmt.Errorf("the account %q is not this hop's: revoke it, or give the hop another name", r.accountName())
	}
	return userInviteCommand(), nil
}

func (r *hopSetup) install(cmd, issue *cobra.Command) (err error) {
	var program []byte
	if r.upgrade || !r.server.HasProgram() {
		if program, err = r.programToInstall(); err != nil {
			return err
		}
	}
	out, printed := cmd.OutOrStdout(), new(bytes.Buffer)
	cmd.SetOut(printed)
	err = r.call(cmd, issue, "--name", r.accountName())
	cmd.SetOut(out)
	if err != nil {
		return err
	}
	invite, err := fleet.ParseInvite(printed.String())
	if err != nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Starting the hop.")
	if err := r.server.Install(program); err != nil {
		return err
	}
	return r.server.StartHop(cmd.Context(), r.hop, invite, r.upgrade)
}

// checkHop logs in to each inner relay through the hop, which tries the whole way.
func (r *hopSetup) checkHop(cmd *cobra.Command) error {
	w := cmd.ErrOrStderr()
	for _, n := range r.hop.Inner {
		switch err := r.server.CheckLogins(cmd.Context(), n.Record.Relay); {
		case err == nil:
			fmt.Fprintf(w, "This computer has logged in to %s through the hop, as a user would.\n", n.Name)
		case errors.Is(err, setup.ErrUnchecked):
			fmt.Fprintf(w, "Try a user's link yourself: %v.\n", err)
		default:
			fmt.Fprintf(w, "Warning: this computer cannot reach %s through the hop.\n%v\nSee that the hop's ports are open, that its gates and %[1]s run, "+
				"and what \"journalctl --unit larchway-hop\" says on the server.\n", n.Name, err)
		}
		fmt.Fprintf(w, "For a link that names the hop: larchway user add %s --name NAME --pool %s\n", shellWord(r.net), n.Pool)
	}
	return cmd.Context().Err()
}

// callersOf says to whom a relay's port must be open.
func callersOf(n setup.Node) string {
	switch {
	case n.IsInner():
		return "your exits, which bring it the users of the hop " + n.Hop
	case n.IsGate():
		return "its hop"
	}
	return "everyone"
}
