package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/kit"
	"larchway.example/larchway/internal/fleet/service/panel"
	"larchway.example/larchway/internal/fleet/setup"
)

// accountsWishes say where setup is to put the accounts service.
type accountsWishes struct {
	accountsOnly, noAccounts bool
	pagesURL, pagesIP        string
	pagesHost                fleet.Mirror // what those two say, or zero
}

func (w *accountsWishes) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.BoolVar(&w.accountsOnly, "accounts-only", false, "add no nodes, and serve the accounts' short addresses from here, so that they outlast a blocked relay")
	f.BoolVar(&w.noAccounts, "no-accounts", false, "do not install the accounts service")
	f.StringVar(&w.pagesURL, "pages-url", "", "serve short addresses below this `URL`, whose name leads to the server or to a CDN before it (default: the server's IP address)")
	f.StringVar(&w.pagesIP, "pages-ip", "", "the `ip` that this name leads to, if this computer cannot look it up")
	cmd.MarkFlagsMutuallyExclusive("accounts-only", "relay-only")
	cmd.MarkFlagsMutuallyExclusive("accounts-only", "no-accounts")
	cmd.MarkFlagsMutuallyExclusive("pages-url", "no-accounts")
}

func (w *accountsWishes) read(cmd *cobra.Command) (err error) {
	if w.pagesURL != "" {
		w.pagesHost, err = parsePagesHost(cmd.Context(), w.pagesURL, w.pagesIP, "")
	} else if w.pagesIP != "" {
		err = errors.New("--pages-ip goes with --pages-url")
	}
	return err
}

// runAccountsOnly is the whole of a run for a server that has no nodes.
func (r *setupRun) runAccountsOnly(cmd *cobra.Command, program []byte) error {
	if r.server.HasNodes() {
		return errors.New("the server has nodes, so leave out --accounts-only; --pages-url moves the short addresses to it")
	}
	err := changeAndPublish(cmd, askNothing, func(cmd *cobra.Command, a *authority.Authority) error {
		if len(a.ExitRecords()) == 0 {
			return errors.New("a network's first server needs exits, so leave out --accounts-only")
		}
		warnings, err := r.server.Admit(a, r.kitDir())
		for _, warning := range warnings {
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", warning)
		}
		return err
	})
	if err == nil {
		err = r.server.Install(program)
	}
	if err == nil {
		err = r.serveAccounts(cmd)
	}
	if err != nil {
		return err
	}
	return r.reportPages(cmd, false)
}

// needsPages reports whether the network's short addresses are to move to this server.
func (r *setupRun) needsPages(a *authority.Authority) bool {
	host := a.Pages().Host
	isThere := func(n *authority.Node) bool { return n.Addr.Addr() == host.Addr.Addr() }
	switch {
	case r.pagesHost.URL != "":
		return true
	case r.server.HasAccounts():
		return host.URL == "" // a run was interrupted
	case r.accountsOnly:
		return true
	case !slices.ContainsFunc(r.nodes, func(n setup.Node) bool { return n.Role == fleet.RoleExit }):
		return false // a relay's server is the likeliest to be found and seized
	}
	hostIsGone := slices.ContainsFunc(a.Nodes(), isThere) && !slices.ContainsFunc(a.InService(), isThere)
	return host.URL == "" || hostIsGone || r.server.Owns(host.Addr.Addr())
}

// serveAccounts installs or mends the accounts service, if this server is to have it. Links name its pages only once it has started.
func (r *setupRun) serveAccounts(cmd *cobra.Command) error {
	var (
		plan     setup.Accounts // zero if the server keeps its own
		network  string
		key      []byte
		replaced []string
	)
	if r.noAccounts {
		return nil
	}
	canServe := r.server.CanServePages()
	err := publishIfSigned(cmd, func(a *authority.Authority) (err error) {
		moves := r.needsPages(a)
		if !moves && !r.server.HasAccounts() {
			return nil
		} else if !canServe {
			return errors.New("the server's program is too old for it, so run this with --upgrade")
		}
		if moves {
			if plan, err = r.server.PlanAccounts(a, cmp.Or(r.pagesHost, r.formerHost(a)), r.accountsOnly); err != nil {
				return err
			}
		}
		network = kit.NetworkID(a)
		key, replaced, err = r.server.AccountsKey(a, r.kitDir())
		return err
	})
	if err != nil || key == nil {
		return err
	}
	moves := plan.Host.URL != ""
	if moves {
		if err := r.server.WriteAccounts(network, plan); err != nil {
			return err
		}
	}
	if err := r.server.StartAccounts(key, moves || r.upgrade); err != nil {
		return err
	}
	r.accounts = &plan
	for _, name := range replaced {
		warnOf(cmd, r.call(cmd, keyRevokeCommand(), "--name", name))
	}
	return publishIfSigned(cmd, func(a *authority.Authority) error {
		p := a.Pages()
		setIf(moves, &p.Host, plan.Host)
		return a.SetPages(p)
	})
}

// publishIfSigned is for a folder that has just caught up.
func publishIfSigned(cmd *cobra.Command, work func(*authority.Authority) error) error {
	signed := false
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) error {
		defer func() { signed = a.HasSigned() }()
		return work(a)
	})
	if signed {
		return errors.Join(err, publish(cmd))
	}
	return err
}

// formerHost returns the pages' host if that is this server, which has lost its files. The addresses then stay as they are.
func (r *setupRun) formerHost(a *authority.Authority) fleet.Mirror {
	if host := a.Pages().Host; r.server.Owns(host.Addr.Addr()) {
		return host
	}
	return fleet.Mirror{}
}

// pagesWait lets the service catch up with the exits, and get its certificate.
const pagesWait = 20 * time.Second

// reportPages says where the short addresses are, whether they work, and whether they would outlast a relay.
func (r *setupRun) reportPages(cmd *cobra.Command, invited bool) error {
	w := cmd.ErrOrStderr()
	var probes []mirrorProbe
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		host := a.Pages().Host
		if host.URL == "" {
			fmt.Fprintln(w, "\nThe network has no short addresses. "+secondHostAdvice)
			return nil
		}
		fmt.Fprintf(w, "\nShort addresses are served at %s.\n", host.URL)
		if users, err := a.FindUsers(r.account); invited && err == nil {
			fmt.Fprintf(w, "That of %q, for a browser or a client, is %s\n", r.account, a.Address(users[0].Account))
		}
		r.reportAccounts(cmd, host)
		if host.Pin == a.PagesSeed().Pin() {
			fmt.Fprintln(w, "Browsers will warn of their self-signed certificate. To end that, give --pages-url a name that leads to a CDN, or to port 443 of a server with --accounts-only.")
		}
		if sharesRelay(a, host.Addr.Addr()) {
			fmt.Fprintln(w, "They have no second host or CDN, so they are blocked together with the relay. "+secondHostAdvice)
		}
		probes, err = mirrorProbes(a)
		return err
	})
	if err != nil || r.server.IsProxied() {
		return err
	}
	faults := checkMirrors(cmd.Context(), probes)
	for end := time.Now().Add(pagesWait); r.accounts != nil && len(faults) > 0 && faults[0] != nil && time.Now().Before(end); {
		if !ctxtime.Sleep(cmd.Context(), time.Second/4) {
			return cmd.Context().Err()
		}
		faults[0] = checkMirrors(cmd.Context(), probes[:1])[0]
	}
	if fault := errors.Join(faults...); fault != nil {
		fmt.Fprintf(w, "\nWarning: %v\nOpen its port in your provider's firewall and in the server's own. If the network's exits have all been replaced, run this for the accounts service's server too.\n", fault)
	}
	return nil
}

const secondHostAdvice = "If this network's relays are all replaced, each user will need a new link. " +
	"To avoid that, run this for another server with --accounts-only before you give links out."

func (r *setupRun) reportAccounts(cmd *cobra.Command, host fleet.Mirror) {
	if r.accounts == nil {
		return
	}
	w := cmd.ErrOrStderr()
	fmt.Fprintf(w, "The accounts service runs on this server with a delegated key, which lasts a year or more from each run of this. "+
		"Its API is at %s there, and \"larchway accounts admin add %s --name bot\" makes a token for it.\n", r.server.APIAddr(), shellWord(r.net))
	fmt.Fprintln(w, panelAdvice(r.server.Target, r.server.APIAddr()))
	if listen := r.accounts.Listen; listen.IsValid() && !r.server.Owns(host.Addr.Addr()) {
		fmt.Fprintf(w, "Have the CDN pass requests on to https://%s, and accept a self-signed certificate there. The CDN can read the pages.\n", netip.AddrPortFrom(r.server.Addr, listen.Port()))
	}
}

// panelAdvice says how to reach the panel of a service that listens at an address of a server.
func panelAdvice(server setup.Target, listen string) string {
	addr, err := netip.ParseAddrPort(listen)
	if err != nil || !addr.Addr().IsLoopback() { // the operator has chosen it
		return "Its web panel is at " + panel.Path + " of that address, and takes such a token."
	}
	words := server.Forward(addr)
	for i, word := range words {
		words[i] = shellWord(word)
	}
	return fmt.Sprintf("For its web panel, run \"%s\", open http://127.0.0.1:%d%s and log in with such a token.", strings.Join(words, " "), addr.Port(), panel.Path)
}

func sharesRelay(a *authority.Authority, ip netip.Addr) bool {
	return slices.ContainsFunc(a.InService(), func(n *authority.Node) bool {
		return n.Role == fleet.RoleRelay && (n.Addr.Addr() == ip || slices.Contains(n.MachineAddrs(), ip))
	})
}
