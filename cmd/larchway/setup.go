package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/fleet/setup"
)

func init() { root.AddCommand(setupCommand()) }

// A setupRun is one call of "larchway setup".
type setupRun struct {
	setup.Wishes
	accountsWishes
	net, addr, account, identity, program string
	exitAddr                              netip.Addr
	upgrade, named                        bool

	server *setup.Server
	nodes  []setup.Node
	// service is nil unless this run has started the accounts service, or found it running.
	service *setup.Service
}

func setupCommand() *cobra.Command {
	var r setupRun
	cmd := &cobra.Command{
		Use:   "setup USER@HOST",
		Short: "Put a whole network on one server, and print the first invite",
		Long: `Log in with ssh, become root with sudo, and start two exits and a relay there. The server
needs Linux with systemd, and port 443 open for TCP and UDP. The network's key is made
on this computer, and stays in a folder here. A network's first server also gets the
accounts service, with a delegated key, which serves each account's short address.

Running it again mends what is missing, and prints the same account's invite. Running it
for another server adds that to the network, and clients learn of it by themselves.`,
		Example: `  larchway setup root@203.0.113.1
  larchway setup root@203.0.113.1 --domain www.example.org
  larchway setup ubuntu@second.example:2222 -i key.pem
  larchway setup root@198.51.100.1 --relay-only
  larchway setup root@192.0.2.1 --accounts-only --pages-url https://my.example.org/`,
		Args: cobra.ExactArgs(1),
		RunE: r.run,
	}
	home, _ := os.UserHomeDir()
	f := cmd.Flags()
	f.StringVar(&r.net, "net", filepath.Join(home, "larchway-net"), "the network's `folder`, which is made if it is missing")
	f.StringVar(&r.account, "name", "first", "the account whose invite is printed; it is made if it is missing, though an upgrade makes only one that you name")
	f.StringVar(&r.addr, "addr", "", "the server's public `ip` (default: the one that you typed, or else its IPv4 address)")
	f.TextVar(&r.exitAddr, "exit-addr", netip.Addr{}, "the `ip` of new exits, which sites see (default: a second IPv4 address of the server, or else the relay's)")
	f.Uint16Var(&r.Port, "port", 443, "a new relay's port")
	f.BoolVar(&r.RelayOnly, "relay-only", false, "add no exits, so that no site learns this server's address")
	f.StringVarP(&r.identity, "identity", "i", "", "the `file` of your ssh key, if ssh does not find it")
	f.StringVar(&r.program, "program", "", "the `file` of Larchway for the server's system and processor (default: this program)")
	f.BoolVar(&r.upgrade, "upgrade", false, "replace the program on a server that has one, and reload its nodes")
	r.addDomainFlags(cmd)
	r.addFlags(cmd)
	cmd.AddCommand(setupHopCommand(cmd))
	return cmd
}

func (r *setupRun) run(cmd *cobra.Command, args []string) (err error) {
	defer func() {
		if err != nil && cmd.Context().Err() != nil {
			err = errors.New("interrupted; run the same command again to finish")
		}
	}()
	r.named = cmd.Flags().Changed("name")
	r.NamesRelay = cmd.Flags().Changed("port") || cmd.Flags().Changed("domain")
	var addr netip.Addr
	if r.addr != "" {
		if addr, err = parseIP(r.addr); err != nil {
			return fmt.Errorf("--addr: %w", err)
		}
	}
	if r.Port == 0 {
		return errors.New("--port: 0 is not a port")
	}
	if err := r.read(cmd); err != nil {
		return err
	} else if err := r.readDomain(cmd); err != nil {
		return err
	}
	target := setup.Target{Destination: args[0], Identity: r.identity, Messages: cmd.ErrOrStderr(), Password: func(again bool) ([]byte, error) { return askSudoPassword(cmd, again) }}
	r.server, err = setup.Open(cmd.Context(), target, addr)
	if err != nil {
		return err
	}
	defer r.server.Close()
	if err := r.server.CheckNoHop(); err != nil {
		return err
	}
	program, err := r.programToInstall()
	if err == nil {
		err = r.makeFolder(cmd)
	}
	if err != nil {
		return err
	}
	return r.call(cmd, onFolder(new(cobra.Command), func(cmd *cobra.Command) error {
		if err := inFolder(cmd, r.recognise); err != nil {
			return err
		}
		if r.accountsOnly {
			return r.runAccountsOnly(cmd, program)
		}
		if err := r.chooseWay(cmd); err != nil {
			return err
		}
		if err := r.start(cmd, program); err != nil {
			return err
		}
		fault := r.serveAccounts(cmd)
		if fault != nil {
			fault = fmt.Errorf("the nodes run, but the accounts service is not set up: %w", fault)
		}
		if fault != nil && r.pagesURL != "" {
			return fault // an invite would lack the host that was asked for
		}
		return errors.Join(r.finish(cmd), fault)
	}))
}

// finish prints the invite and what the server runs, and checks that from this computer.
func (r *setupRun) finish(cmd *cobra.Command) error {
	invited, failure := r.invite(cmd)
	if cmd.Context().Err() != nil {
		return cmd.Context().Err()
	} else if err := r.report(cmd, invited); err != nil {
		return err
	}
	r.checkRelays(cmd)
	if err := r.reportPages(cmd, invited); err != nil {
		return err
	}
	if err := r.warnOfFaults(cmd); err != nil || failure == nil {
		return err
	} else if !r.upgrade {
		return fmt.Errorf("the server is set up, but there is no invite: %w", failure)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Warning: the server is upgraded, but there is no invite: %v\n", failure)
	return nil
}

// call runs another command on the network's folder.
func (r *setupRun) call(cmd, other *cobra.Command, flags ...string) error {
	other.SilenceErrors, other.SilenceUsage = true, true
	other.SetOut(cmd.OutOrStdout())
	other.SetErr(cmd.ErrOrStderr())
	other.SetArgs(append(flags, "--", r.net))
	return other.ExecuteContext(cmd.Context())
}

func askSudoPassword(cmd *cobra.Command, again bool) ([]byte, error) {
	if again {
		fmt.Fprintln(cmd.ErrOrStderr(), "sudo refused that password.")
	}
	keyboard := int(os.Stdin.Fd())
	state, err := term.MakeRaw(keyboard) // so that Ctrl-C is read, and leaves the terminal as it was
	if err != nil {
		return nil, errors.New("sudo asks for a password, and there is no terminal on which to type it")
	}
	defer term.Restore(keyboard, state) //nolint:errcheck // nothing else could restore it
	text, err := term.NewTerminal(readWriter{os.Stdin, cmd.ErrOrStderr()}, "").ReadPassword("Your password on the server, for sudo: ")
	if errors.Is(err, io.EOF) {
		fmt.Fprint(cmd.ErrOrStderr(), "\r\n")
		err = errors.New("no password was given")
	}
	return []byte(text), err
}

type readWriter struct {
	io.Reader
	io.Writer
}

// programToInstall returns nil if the server keeps the one that it has.
func (r *setupRun) programToInstall() (program []byte, err error) {
	if r.server.HasProgram() && (r.server.HasNodes() || r.server.HasAccounts()) && !r.upgrade {
		return nil, nil
	}
	if r.program == "" {
		r.program, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	return r.server.ReadProgram(r.program)
}

func (r *setupRun) makeFolder(cmd *cobra.Command) error {
	if files, err := os.ReadDir(r.net); len(files) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if r.server.HasNodes() {
		return fmt.Errorf("the server has nodes already, and %s holds no network. Give their network's folder with --net, or stop them and empty /etc/larchway", r.net)
	}
	return r.call(cmd, initCommand())
}

// chooseWay calls a server's own exits through the login that this has. For a server with none, it may need another's.
func (r *setupRun) chooseWay(cmd *cobra.Command) error {
	var detour setup.Detour
	err := inFolder(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		here, err := r.server.Nodes(a)
		if !slices.ContainsFunc(here, func(n *authority.Node) bool { return n.Role == fleet.RoleExit }) {
			detour = findDetour(cmd, a)
		}
		return err
	})
	if err == nil {
		takeDetour(cmd, detour)
		cmd.SetContext(r.server.WithLogin(cmd.Context()))
	}
	return err
}

// start returns once the server's nodes serve, and the exits know all that the folder does.
func (r *setupRun) start(cmd *cobra.Command, program []byte) error {
	if err := r.sign(cmd); err != nil {
		return err
	}
	if program != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Copying the program.")
	}
	if err := r.server.Install(program); err != nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Starting the nodes.")
	if kept, err := r.server.Start(r.nodes); err != nil {
		return err
	} else if kept != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "These nodes keep their files until --upgrade, since the server's program could not read new ones: %s.\n", strings.Join(kept, ", "))
	}
	if err := r.admitOperator(cmd); err != nil {
		return err
	}
	if err := r.awaitNodes(cmd); err != nil {
		return err
	}
	if err := r.admitOperator(cmd); err != nil { // the relay may have been slow to start
		return err
	}
	if r.upgrade {
		if err := r.server.Reload(cmd.Context(), r.nodes); err != nil {
			return err
		}
	}
	return changeAndPublish(cmd, askNothing, func(*cobra.Command, *authority.Authority) error { return nil })
}

func (r *setupRun) admitOperator(cmd *cobra.Command) error {
	if found, err := r.server.FindOperator(cmd.Context(), r.nodes); err != nil || !found {
		return err
	} else if err := r.sign(cmd); err != nil {
		return err
	}
	_, err := r.server.Start(r.nodes)
	return err
}

func (r *setupRun) kitDir() string { return kitDirOf(r.net) }

// recognise finds the server's record, and decides from that and the flags whether it is to have nodes.
func (r *setupRun) recognise(cmd *cobra.Command, a *authority.Authority) error {
	if err := r.server.Recognise(a, r.kitDir()); err != nil {
		return err
	}
	if r.accountsChosen {
		r.server.DeclineService(r.noAccounts)
	}
	wantsNodes := r.NamesRelay || r.exitAddr.IsValid()
	switch hasOnlyAccounts := r.server.RunsOnlyAccounts(a, r.upgrade); {
	case r.RelayOnly:
	case (hasOnlyAccounts || r.accountsOnly) && wantsNodes:
		return errors.New("the server is to have only the accounts service, so --port, --domain and --exit-addr do not apply. To add a relay there, give --relay-only")
	case hasOnlyAccounts:
		r.accountsOnly = true
	case r.upgrade && !r.accountsOnly && !wantsNodes && r.server.HasLostAllNodes(a):
		return errors.New("the server's nodes are all retired, so there is nothing to upgrade. To give it new ones, leave out --upgrade")
	}
	if !r.accountsOnly {
		return r.server.ChooseExitAddr(cmd.Context(), a, r.exitAddr)
	}
	if err := a.CheckMirrorAddr(r.server.Addr); err != nil {
		return err
	} else if here, err := r.server.Nodes(a); err != nil {
		return err
	} else if len(here) > 0 {
		return errors.New("the server has nodes, so leave out --accounts-only; --pages-url moves the short addresses to it")
	}
	r.server.ExitAddr = r.server.Addr
	return nil
}

// sign also tells the exits that run, whose firewalls must admit the new nodes.
func (r *setupRun) sign(cmd *cobra.Command) error {
	if err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error { return r.server.Recover(a, r.kitDir()) }); err != nil {
		return err
	}
	contact, err := catchUp(cmd)
	if err != nil {
		return err
	}
	var elsewhere operator.Health // of nodes that cannot be running on this server
	if !r.server.HasNodes() {
		o, err := readFolder(cmd)
		if err != nil {
			return err
		}
		elsewhere = o.Survey(r.server.FromOutside(cmd.Context())).Health()
	}
	err = inFolder(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		here, err := r.server.Nodes(a)
		if err != nil {
			return err
		}
		for _, n := range here {
			if elsewhere.Runs(n.ID) && !r.server.Runs(n) {
				return fmt.Errorf("another server runs %s at %s. Each server needs a public address of its own: give this one's with --addr", n.Name, r.server.Addr)
			}
		}
		if len(here) == 0 && len(a.ExitRecords()) > 0 && !contact.answered {
			return errors.New("no exit of the network answers, so none would admit this server. If your own address has changed, first run this for a server " +
				`that has exits. If those are gone for good, end their nodes with "larchway node retire --offline"`)
		}
		var warnings []string
		r.nodes, warnings, err = r.server.Sign(a, r.Wishes, r.kitDir())
		for _, warning := range warnings {
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", warning)
		}
		return err
	})
	if err == nil && contact.answered {
		_, err = deliver(cmd, contact)
	}
	return err
}

// isAiling reports whether a node's health is that of one which runs and is reached, but has a fault of its own.
func isAiling(health string) bool {
	return health == operator.HealthDiskFault || health == operator.HealthBehind
}

// accepts reports whether a node's health lets the run go on. An upgrade may be the cure of a fault.
func (r *setupRun) accepts(health string, waited time.Duration) bool {
	return health == operator.HealthOK || health == operator.HealthFull ||
		waited > setup.SettleTime && (health == operator.HealthDraining || r.upgrade && isAiling(health))
}

func (r *setupRun) awaitNodes(cmd *cobra.Command) error {
	o, err := readFolder(cmd)
	if err != nil {
		return err
	}
	restarted := map[fleet.NodeID]bool{}
	for start := time.Now(); ctxtime.Sleep(cmd.Context(), time.Second/4); {
		survey := o.Survey(cmd.Context())
		health := survey.Health()
		i := slices.IndexFunc(r.nodes, func(n setup.Node) bool { return !r.accepts(health[n.ID], time.Since(start)) && n.State == fleet.Active })
		if i < 0 {
			return nil
		}
		n := r.nodes[i]
		// A relay that was down while the exits were replaced finds the new ones only in its file.
		lost := n.Role == fleet.RoleRelay && health[n.ID] == operator.HealthDown
		// One that failed to get a certificate before this run may not ask again for hours.
		uncertified := issuerFault(survey, n)
		backingOff := uncertified != nil && r.server.Runs(n.Node)
		switch {
		case time.Since(start) <= 3*directory.NewsTime:
		case (lost || backingOff) && !restarted[n.ID]:
			_ = r.server.Restart(n) // if it stays down, its log says why
			restarted[n.ID], start = true, time.Now()
		case uncertified != nil:
			return uncertified
		}
		if late := time.Since(start) > time.Minute; late && isAiling(health[n.ID]) {
			return fmt.Errorf("after a minute, %s is still %s. \"larchway fleet status %s\" says why", n.Name, health[n.ID], shellWord(r.net))
		} else if late {
			return fmt.Errorf("after a minute, %s is still %s. See that no firewall closes the ports that \"larchway fleet status %s\" lists, or the two above each exit's, and run this again. "+
				"Its log ends with %q", n.Name, health[n.ID], shellWord(r.net), r.server.LastWords(n))
		}
	}
	return cmd.Context().Err()
}

// invite passes over an account that the operator has not asked for by name, if it has ended or an upgrade would have to make it.
func (r *setupRun) invite(cmd *cobra.Command) (invited bool, _ error) {
	issue, hindrance := userAddCommand(), ""
	staysUnserved := false // one that is missing or revoked is made anew
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error {
		users, err := a.FindUsers(r.account)
		if err != nil {
			setIf(r.upgrade, &hindrance, "missing")
			return nil //nolint:nilerr // "user add" fails in turn, unless it is only missing
		}
		describe, err := describer(cmd, a, users[:1])
		if err != nil {
			return err
		}
		if account := describe(users[0]); !account.IsServed() {
			hindrance = stateText(account)
		}
		setIf(!users[0].Revoked, &issue, userInviteCommand())
		staysUnserved = hindrance != "" && !users[0].Revoked
		return nil
	})
	if err != nil {
		return false, err
	} else if hindrance != "" && !r.named {
		fmt.Fprintf(cmd.ErrOrStderr(), "\nThere is no invite, since %s. ", r.describeHindrance(hindrance))
		return false, nil
	}
	err = r.call(cmd, issue, "--qr", "--name", r.account)
	if err == nil && staysUnserved {
		fmt.Fprintf(cmd.ErrOrStderr(), "\nWarning: this invite does not work at present, since %s.\n", r.describeHindrance(hindrance))
	}
	return err == nil, err
}

func (r *setupRun) describeHindrance(state string) string {
	text := fmt.Sprintf("the account %q is %s", r.account, state)
	if state == "limited" {
		text += `: it has spent its quota, which "larchway user reset" gives back`
	}
	return text
}

func (r *setupRun) report(cmd *cobra.Command, invited bool) error {
	w := cmd.ErrOrStderr()
	if invited {
		fmt.Fprintf(w, "\nThat is the invite of the account %q. ", r.account)
	}
	fmt.Fprintf(w, "The server at %s runs:\n", r.server.Addr)
	var ports []netip.AddrPort
	for _, n := range r.nodes {
		if n.Role == fleet.RoleRelay {
			fmt.Fprintf(w, "  the relay %s on port %d, TCP and UDP, for %s\n", n.Name, n.Addr.Port(), callersOf(n))
			if redirect, ok := n.Redirect(); ok {
				fmt.Fprintf(w, "  its redirect on port %d, TCP, which makes it look like an ordinary web server\n", redirect.Port())
			}
			continue
		}
		control := fleet.DirectoryAddr(n.Addr)
		fmt.Fprintf(w, "  the exit %s on ports %d to %d, TCP and UDP, for your other servers and you\n", n.Name, n.Addr.Port(), control.Port())
		ports = append(ports, control)
	}
	closed := r.server.CheckPorts(cmd.Context(), ports)
	return inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error {
		r.reportExitAddr(w)
		r.offerDomain(w)
		if !slices.ContainsFunc(r.nodes, func(n setup.Node) bool { return n.Role == fleet.RoleRelay }) {
			fmt.Fprintln(w, "Its relay has been retired. --relay-only would add another at the same address.")
		}
		if len(a.InService()) == len(r.nodes) {
			fmt.Fprintln(w, "One block of this address, or one crash of this machine, ends the service. To outlast either, run this for a second server.")
		}
		if r.server.Addr.Is6() {
			fmt.Fprintln(w, "Only users who have IPv6 can reach this relay. If the server has no IPv4, its exits reach no site that lacks IPv6.")
		}
		fmt.Fprintf(w, "For another invite: larchway user add %s --name NAME --qr\n", shellWord(r.net))
		if closed != nil {
			fmt.Fprintf(w, "\nWarning: this computer cannot reach all of the exits' ports. Open them in your provider's firewall and in the server's own, such as ufw.\n%v\n", closed)
		}
		return nil
	})
}

// reportExitAddr says what sites and apps learn of the server.
func (r *setupRun) reportExitAddr(w io.Writer) {
	i := slices.IndexFunc(r.nodes, func(n setup.Node) bool { return n.Role == fleet.RoleExit })
	if i < 0 {
		return
	}
	exits := r.nodes[i].Addr.Addr()
	if !slices.ContainsFunc(r.nodes, func(n setup.Node) bool { return n.Role == fleet.RoleRelay && n.Addr.Addr() == exits }) {
		fmt.Fprintf(w, "\nThe exits are at %s, so sites and apps see that address and not the relay's.\n", exits)
		return
	}
	fmt.Fprintln(w, "\nEvery site that your users visit learns this relay's address, since the exits share it. So can any app on their devices, and a censor who hears of it can block the relay. "+
		"One that is added with --relay-only stays unknown, as does that of a new server with two IPv4 addresses.")
}

// checkRelays says whether a user could get in.
func (r *setupRun) checkRelays(cmd *cobra.Command) {
	w := cmd.ErrOrStderr()
	for _, n := range r.nodes {
		if n.Role != fleet.RoleRelay || n.IsInner() { // "setup hop" checks that, once there is a way to it
			continue
		}
		switch err := r.server.CheckLogins(cmd.Context(), n.Record.Relay); {
		case err == nil:
			fmt.Fprintf(w, "This computer has logged in to %s as a user would, with each kind of carrier.\n", n.Name)
			r.checkRedirect(cmd, n)
		case errors.Is(err, setup.ErrUnchecked):
			fmt.Fprintf(w, "Try the invite yourself: %v.\n", err)
		default:
			fmt.Fprintf(w, "\nWarning: this computer cannot reach %s as a user would. Unless your own network blocks it, users cannot either.\n%v\n"+
				"Open the port in your provider's firewall and in the server's own, such as ufw. "+
				"See that no rule there forwards it to another program, as those of Docker and Kubernetes can.\n", n.Name, err)
		}
	}
}

// checkRedirect says if a firewall spoils a relay's disguise. Any program that answers on that port will do.
func (r *setupRun) checkRedirect(cmd *cobra.Command, n setup.Node) {
	redirect, ok := n.Redirect()
	if !ok || r.server.CheckPorts(cmd.Context(), []netip.AddrPort{redirect}) == nil {
		return
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "TCP port %d is closed to this computer. Users do not need it, but most web servers have it open, so %s stands out more in a scan. "+
		"Open it in your provider's firewall and in the server's own.\n", redirect.Port(), n.Name)
}

// warnOfFaults tells of nodes that ail, and of what the server's exits could not put into effect, such as their firewall.
func (r *setupRun) warnOfFaults(cmd *cobra.Command) error {
	o, err := readFolder(cmd)
	if err != nil {
		return err
	}
	survey := o.Survey(cmd.Context())
	for _, n := range r.nodes {
		if health := survey.Health()[n.ID]; isAiling(health) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s is %s. \"larchway fleet status %s\" says why.\n", n.Name, health, shellWord(r.net))
		}
	}
	for _, e := range survey.Exits {
		if e.Load.Pending != "" && slices.ContainsFunc(r.nodes, func(n setup.Node) bool { return n.ID == e.ID }) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s does not run on its latest settings: %q\n", e.Name, e.Load.Pending)
		}
	}
	return nil
}

// shellWord returns a path as the user would type it in a command.
func shellWord(path string) string {
	switch {
	case regexp.MustCompile(`^[\w/.-][\w/.:@-]*$`).MatchString(path):
		return path
	case runtime.GOOS == "windows":
		return `"` + path + `"`
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
