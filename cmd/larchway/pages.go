package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

func init() {
	root.AddCommand(newGroup("pages", "Give each account a short address, with a page of its own",
		pagesSetCommand(), pagesShowCommand(), pagesAddressCommand()))
}

func pagesSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NET",
		Short: "Say where the short addresses are served, and what their pages offer",
		Long: `Say where the public reaches "larchway accounts serve --pages-listen". Each account's short
address is then below that URL, and links name it as a mirror from now on. To be of use
when a relay is blocked, it must be on another host than the relay's, or behind a CDN.

A flag that is left out keeps its value, and an empty one clears it.`,
		Example: `  larchway pages set mynet --url https://my.example.org/
  larchway pages set mynet --support https://t.me/example --renew https://t.me/example_bot \
      --download Android=https://example.org/larchway.apk --download Windows=https://example.org/setup.exe`,
	}
	f := cmd.Flags()
	base := f.String("url", "", "the `URL` below which the addresses are")
	ip := f.String("ip", "", "the server's IP `address`, for links (default: what the URL's host leads to now)")
	pinFile := f.String("pin-cert", "", "PEM `file` of the server's certificate, if no public issuer signed it")
	selfSigned := f.Bool("self-signed", false, "visitors see the service's own certificate, as they do by default if the URL's host is an IP address")
	support := f.String("support", "", "the `URL` or mail address at which users get help")
	renew := f.String("renew", "", "the `URL` at which users renew")
	downloads := f.StringArray("download", nil, "an app to offer, as `LABEL=URL`; repeat it for each, and they replace the earlier ones")
	cmd.MarkFlagsMutuallyExclusive("pin-cert", "self-signed")
	cmd.MarkFlagsOneRequired("url", "support", "renew", "download")
	var host fleet.Mirror
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *base != "" {
			host, err = parsePagesHost(cmd.Context(), *base, *ip, *pinFile)
		} else if *ip != "" || *pinFile != "" || *selfSigned {
			err = errors.New("--ip, --pin-cert and --self-signed go with --url")
		}
		return err
	}
	return tryingMirrors(publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		p := a.Pages()
		if *selfSigned || *pinFile == "" && !f.Changed("self-signed") && hasIPHost(host.URL) {
			host.Pin = a.PagesSeed().Pin()
		}
		setIf(f.Changed("url"), &p.Host, host)
		setIf(f.Changed("url"), &p.Withheld, "")
		setIf(f.Changed("support"), &p.Support, contactURL(*support))
		setIf(f.Changed("renew"), &p.Renew, contactURL(*renew))
		setIf(f.Changed("download"), &p.Downloads, parseDownloads(*downloads))
		var given []string
		f.Visit(func(flag *pflag.Flag) { given = append(given, flag.Name) })
		if err := a.SetPages(p, given...); err != nil {
			return err
		}
		if host.URL != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "Short addresses now begin with %s. Earlier links do not name it as a mirror.\n", host.URL)
		}
		return nil
	}))
}

// parsePagesHost takes a bare name too. It looks the name up unless ip is given.
func parsePagesHost(ctx context.Context, base, ip, pinFile string) (fleet.Mirror, error) {
	if base = strings.TrimSpace(base); !strings.Contains(base, "://") {
		base = "https://" + base
	}
	u, err := url.Parse(base)
	if err != nil || u.Scheme != "https" || u.Hostname() == "" {
		return fleet.Mirror{}, fmt.Errorf("%q is not a URL such as https://my.example.org/", base)
	}
	if ip == "" {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", u.Hostname())
		if err != nil {
			return fleet.Mirror{}, fmt.Errorf("links need the server's IP address, so give it if the name is not ready: %w", err)
		}
		ip = firstIPv4(found).String()
	}
	u.Host = strings.ToLower(u.Host)
	m, err := parseMirror(u.String(), ip, pinFile)
	if err != nil {
		return m, err
	}
	return m, authority.Pages{Host: m}.Validate()
}

// firstIPv4 returns an IPv6 address only if there is no other, since many users have no IPv6.
func firstIPv4(addrs []netip.Addr) netip.Addr {
	for _, ip := range addrs {
		if ip.Unmap().Is4() {
			return ip.Unmap()
		}
	}
	return addrs[0]
}

func hasIPHost(text string) bool {
	u, err := url.Parse(text)
	return err == nil && net.ParseIP(u.Hostname()) != nil
}

// contactURL completes a mail address, or a name on Telegram.
func contactURL(text string) string {
	text = strings.TrimSpace(text)
	if name, ok := strings.CutPrefix(text, "@"); ok {
		return "https://t.me/" + name
	}
	if strings.Contains(text, "@") && !strings.ContainsAny(text, ":/") {
		return "mailto:" + text
	}
	return text
}

func parseDownloads(flags []string) (downloads []authority.Download) {
	for _, text := range flags {
		if label, address, _ := strings.Cut(text, "="); text != "" {
			downloads = append(downloads, authority.Download{Label: strings.TrimSpace(label), URL: strings.TrimSpace(address)})
		}
	}
	return downloads
}

func pagesShowCommand() *cobra.Command {
	return withAuthority(&cobra.Command{Use: "show NET", Short: "Print those settings"}, func(cmd *cobra.Command, a *authority.Authority) error {
		p, w := a.Pages(), cmd.OutOrStdout()
		if p.Host.URL != "" {
			fmt.Fprintf(w, "url\t%s\nip\t%s\n", p.Host.URL, p.Host.Addr.Addr())
		}
		fmt.Fprintf(w, "support\t%s\nrenew\t%s\n", p.Support, p.Renew)
		for _, d := range p.Downloads {
			fmt.Fprintf(w, "download\t%s=%s\n", d.Label, d.URL)
		}
		return nil
	})
}

func pagesAddressCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "address NET --name NAME",
		Short:   "Print an account's short address",
		Long:    `Print an account's short address. It is as secret as the link, and "larchway user replace-link" changes both.`,
		Example: "  larchway pages address mynet --name ada",
	}
	name := cmd.Flags().String("name", "", "the account")
	requireFlags(cmd, "name")
	return readingAccounts(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		users, err := a.FindUsers(*name)
		if err != nil {
			return err
		}
		address := a.Address(users[0].Account)
		if address == "" {
			return errors.New(`the network has no host for short addresses: name one with "larchway pages set --url"`)
		}
		if a.Pages().IsWithheld() {
			fmt.Fprintln(cmd.ErrOrStderr(), "Its certificate is self-signed. Paste it into a client, and open it in a browser only through the tunnel, or whoever is on the path can take the account.")
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), address)
		return err
	})
}
