package main

import (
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
	"larchway.example/larchway/internal/fleet/service/panel"
	"larchway.example/larchway/internal/fleet/setup"
)

// accountsWishes say where setup is to put the accounts service.
type accountsWishes struct {
	accountsOnly, noAccounts bool
	askedAlone               bool // accountsOnly is the flag's, and not the record's
	accountsChosen           bool // --no-accounts was given, as true or false
	pagesURL, pagesIP        string
	pagesHost                fleet.Mirror // what those two say, or zero
}

func (w *accountsWishes) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.BoolVar(&w.accountsOnly, "accounts-only", false, "add no nodes, and serve the accounts' short addresses from here, so that they outlast a blocked relay")
	f.BoolVar(&w.noAccounts, "no-accounts", false, "do not install the accounts service, now or in later runs")
	f.StringVar(&w.pagesURL, "pages-url", "", "serve short addresses below this `URL`, whose name leads to the server or to a CDN before it (default: the server's IP address)")
	f.StringVar(&w.pagesIP, "pages-ip", "", "the `ip` that this name leads to, if this computer cannot look it up")
	cmd.MarkFlagsMutuallyExclusive("accounts-only", "relay-only")
	cmd.MarkFlagsMutuallyExclusive("accounts-only", "no-accounts")
	cmd.MarkFlagsMutuallyExclusive("pages-url", "no-accounts")
}

func (w *accountsWishes) read(cmd *cobra.Command) (err error) {
	w.askedAlone, w.accountsChosen = w.accountsOnly, cmd.Flags().Changed("no-accounts")
	if w.pagesURL != "" {
		w.pagesHost, err = parsePagesHost(cmd.Context(), w.pagesURL, w.pagesIP, "")
	} else if w.pagesIP != "" {
		err = errors.New("--pages-ip goes with --pages-url")
	}
	return err
}

// runAccountsOnly is the whole of a run for a server that has no nodes.
func (r *setupRun) runAccountsOnly(cmd *cobra.Command, program []byte) error {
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

// serveAccounts applies the server's plan for the accounts service. Links name its pages only once it is healthy.
func (r *setupRun) serveAccounts(cmd *cobra.Command) error {
	if r.noAccounts {
		return nil
	}
	if canServe := r.server.CanServePages(); !canServe && (r.accountsOnly || r.pagesURL != "" || r.server.HasAccounts()) {
		return errors.New("the server's program is too old for it, so run this with --upgrade")
	} else if !canServe {
		fmt.Fprintln(cmd.ErrOrStderr(), "The server's program is too old for the accounts service, which needs --upgrade.")
		return nil
	}
	var (
		service  *setup.Service
		network  fleet.PublicKey
		key      []byte
		replaced []string
	)
	err := publishIfSigned(cmd, func(a *authority.Authority) (err error) {
		network = a.PublicKey()
		service, err = r.server.PlanService(a, setup.ServiceWishes{Alone: r.askedAlone, Host: r.pagesHost}, r.kitDir())
		if err != nil || service == nil {
			return err
		}
		var others []authority.Access
		if key, others, err = r.server.AccountsKey(a, r.kitDir()); err == nil {
			replaced, err = keysToRevoke(a, others)
		}
		return err
	})
	if err != nil || service == nil {
		return err
	}
	if err := r.server.StartAccounts(network, key, r.upgrade); err != nil {
		return err
	}
	var unrevoked error
	for _, name := range replaced {
		unrevoked = errors.Join(unrevoked, revokeKey(cmd, name))
	}
	return errors.Join(unrevoked, r.nameService(cmd, service))
}

// nameService waits for the service, and then has links name it if the plan says so.
func (r *setupRun) nameService(cmd *cobra.Command, service *setup.Service) error {
	if err := r.server.AwaitAccounts(cmd.Context()); err != nil {
		return err
	}
	r.service = service
	moves := service.Replaces != nil && *service.Replaces != service.Host
	err := publishIfSigned(cmd, func(a *authority.Authority) error {
		if err := service.FinishMove(a); err != nil {
			return err
		}
		r.tellOfMove(cmd, service)
		return r.server.SettleService(a, r.kitDir())
	})
	if err != nil || !moves {
		return err
	}
	// Until it hears of the move, it gives out links that name the earlier host. After a start it answers nobody before it has caught up.
	if err := r.server.RestartAccounts(); err != nil {
		return err
	}
	return r.server.AwaitAccounts(cmd.Context())
}

// tellOfMove says what becomes of the addresses that users hold.
func (r *setupRun) tellOfMove(cmd *cobra.Command, service *setup.Service) {
	if service.Replaces == nil || service.Replaces.URL == "" || *service.Replaces == service.Host {
		return
	}
	w, earlier := cmd.ErrOrStderr(), *service.Replaces
	switch {
	case earlier.URL == service.Host.URL:
		fmt.Fprintf(w, "New links name %s for %s, so see that the name leads there.\n", service.Host.Addr.Addr(), earlier.URL)
	case !r.server.Owns(earlier.Addr.Addr()):
		fmt.Fprintf(w, "Earlier links and addresses still lead to %s, and work only while that answers.\n", earlier.URL)
	case !service.StillServes(earlier):
		fmt.Fprintf(w, "Warning: the pages have one port and one public certificate, so earlier links no longer reach them at %s. Giving that as --pages-url undoes this.\n", earlier.URL)
	}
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

// pagesWait lets the service hear that links name it, and get its certificate.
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
		if a.Pages().IsWithheld() {
			fmt.Fprintln(w, "Clients use them to find new relays. Users are given long links, since whoever posed as this server to a browser could take the account.")
		} else if users, err := a.FindUsers(r.account); invited && err == nil {
			fmt.Fprintf(w, "That of %q, for a browser or a client, is %s\n", r.account, a.Address(users[0].Account))
		}
		r.reportAccounts(cmd, host)
		if host.Pin == a.PagesSeed().Pin() {
			fmt.Fprintln(w, "Their certificate is self-signed. To make them fit for browsers, give --pages-url a name that leads to a CDN, or to port 443 of a server with --accounts-only.")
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
	for end := time.Now().Add(pagesWait); r.service != nil && len(faults) > 0 && faults[0] != nil && time.Now().Before(end); {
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
	if r.service == nil {
		return
	}
	w := cmd.ErrOrStderr()
	fmt.Fprintf(w, "The accounts service runs on this server with a delegated key, which lasts a year or more from each run of this. "+
		"Its API is at %s there, and \"larchway accounts admin add %s --name bot\" makes a token for it.\n", r.server.APIAddr(), shellWord(r.net))
	fmt.Fprintln(w, panelAdvice(r.server.Target, r.server.APIAddr()))
	if r.service.Host == host && !r.server.Owns(host.Addr.Addr()) {
		fmt.Fprintf(w, "Have the CDN pass requests on to https://%s, and accept a self-signed certificate there. The CDN can read the pages.\n", r.service.At)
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
