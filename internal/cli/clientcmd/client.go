package clientcmd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/spool"
	"larchway.example/larchway/internal/dial/uplink"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/daemon"
	"larchway.example/larchway/internal/front/hop"
	"larchway.example/larchway/internal/front/routes"
	"larchway.example/larchway/internal/sys/usertcp"
)

// clientFlags holds the flags that need reading before they are a daemon.Config.
type clientFlags struct {
	daemon.Config
	inviteFile, passwordFile, localAddr, dns string
	forwards                                 []string
	ruleFlags                                ruleFlags
	hop                                      hop.Config // it has no ports unless the command is "hop"
}

func clientCommand() *cobra.Command {
	var f clientFlags
	cmd := &cobra.Command{
		Use:   "client [LINK]",
		Short: "Go online with an invite link",
		Long: `Start a session, and serve SOCKS5, HTTP proxy requests and a status page on one port.

The invite comes from LINK ("-" for standard input), from --invite-file or from
` + daemon.InviteVariable + `. It is remembered, so later runs need none of them. After
relink, the file or variable counts again only once its link has changed.`,
		Example: `  larchway client larchway://...
  curl -x socks5h://127.0.0.1:1080 https://site.example/

  larchway client --direct bank.example --forward 2222=server.example:22
  sudo larchway client --invite-file invite --tun`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := checkPasswordFlag(cmd); err != nil {
				return err
			}
			return f.readAndRun(cmd, args)
		},
	}
	f.addSessionFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.Listen, "listen", "127.0.0.1:1080", "the proxy's `ADDRESS`; one that is not loopback needs a password")
	flags.StringVar(&f.passwordFile, "password-file", "", passwordUsage)
	flags.StringArrayVar(&f.forwards, "forward", nil, "join a local port to a destination, as `LOCAL=HOST:PORT` (repeatable)")
	flags.BoolVar(&f.WholeDevice, "tun", false, "carry the whole device's traffic (Linux, as root)")
	addLANFlag(cmd, &f.LANs, "with --tun, carry the hosts on this `INTERFACE` too, as a router's LAN or a hotspot, or trust it as the way to an office")
	flags.BoolVar(&f.StayBlocked, "keep-kill-switch", false, "with --tun, leave the machine offline after a clean stop too")
	flags.StringVar(&f.dns, "dns", "", "with --tun, give real addresses in place of stand-ins, from the resolver at `IP`, or from the exit's own if IP is \"exit\"")
	flags.BoolVar(&f.HTTP3, "http3", false, "with --tun, let browsers use HTTP/3, which is much slower through the tunnel than TCP")
	flags.BoolVar(&f.SaveData, "save-data", false, "use less data for chats and other trickles, which then wait longer on a lossy link")
	return cmd
}

// addAccountFlags adds the flags that every command with a session has.
func (f *clientFlags) addAccountFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.inviteFile, "invite-file", "", "read the invite from `FILE` (- for standard input)")
	flags.StringVar(&f.StateDir, "state", "", stateUsage)
	flags.StringVar(&f.EventsFile, "events", "", "append events to `FILE`, one JSON object a line")
	flags.StringVar(&f.localAddr, "local-addr", "", "dial relays from this `IP` address")
	flags.BoolVar(&f.PlainTCP, "plain-tcp", false, "never let a relay acknowledge lost TCP segments, which a censor could notice; with no UDP, sending is then far slower under loss")
	flags.Uint16Var(&f.Buffer, "buffer", daemon.DefaultBuffer, "let streams buffer up to this many `MiB` on a fast link; 20 suits a small device")
}

// addSessionFlags adds the flags that a client and a gateway have in common.
func (f *clientFlags) addSessionFlags(cmd *cobra.Command) {
	f.addAccountFlags(cmd)
	flags := cmd.Flags()
	f.ruleFlags.add(flags)
	flags.BoolVar(&f.Domestic, "domestic", false, "reach the operator's list of domestic sites outside the tunnel, so that they see your address and your provider sees them")
	flags.BoolVar(&f.NoDNSAdvice, "no-dns-advice", false, "never ask by DNS which relays work, which shows your provider the operator's zone; a mass block then takes longer to get past")
	flags.TextVar(&f.Uplinks, "uplinks", f.Uplinks, "on a machine with several networks, the `MODE`: \"preferred\" uses another only while the first fails, \"standby\" keeps a carrier ready on it, and \"both\" adds their rates")
	flags.StringSliceVar(&f.VPNs, "vpn", nil, "take this PPP `INTERFACE` for a VPN, and use no other uplink while the machine prefers it (repeatable; * is a wildcard)")
}

const (
	stateUsage    = "the client's state `FOLDER` (default: larchway in the user's configuration folder)"
	passwordUsage = "read the proxy's password from `FILE` (default: $" + daemon.PasswordVariable + ")"
)

func (f *clientFlags) readAndRun(cmd *cobra.Command, args []string) error {
	// Standard input cannot be interrupted, but Ctrl-C must still work.
	read := make(chan error, 1)
	go func() { read <- f.read(args) }()
	select {
	case err := <-read:
		if err != nil {
			return err
		}
	case <-cmd.Context().Done():
		return nil
	}
	if int64(f.Buffer)<<20 <= client.DefaultMemoryLimit {
		core.SpareMemory()
	}
	core.TuneRuntime()
	lines := spool.New(cmd.ErrOrStderr())
	defer lines.Close()
	f.Log = log.New(lines, "", log.Ltime)
	f.Unblock = "sudo " + cmd.Root().Name() + " kill-switch off"
	return f.run(cmd.Context())
}

func (f *clientFlags) run(ctx context.Context) error {
	switch {
	case f.WholeDevice:
		// Nobody would be there to read that traffic now goes direct.
		signal.Ignore(syscall.SIGHUP)
		// A stop takes seconds at most, and a further Ctrl-C that killed it would leave the machine offline.
		signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
	case !signal.Ignored(syscall.SIGHUP):
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	usertcp.HelpSelf()
	if len(f.hop.Ports) > 0 {
		return daemon.RunHop(ctx, f.Config, f.hop)
	}
	err := daemon.Run(ctx, f.Config)
	if f.WholeDevice && routes.Blocked() {
		f.Log.Printf("the kill switch is on; to go online without the tunnel, run %q", f.Unblock)
	}
	return err
}

func (f *clientFlags) read(args []string) (err error) {
	if f.StayBlocked && !f.WholeDevice {
		return errors.New("--keep-kill-switch needs --tun")
	}
	if f.Domestic && f.ruleFlags.tunnelOnly {
		return errors.New("--domestic adds nothing to --tunnel-only, with which all that you do not name goes direct already")
	}
	f.LANs, f.VPNs = f.LANs.Split(), uplink.Names(f.VPNs).Split()
	if f.LANs != nil && !f.WholeDevice {
		return errors.New("--lan needs --tun; to share the proxy port, give --listen and a password")
	}
	if err := checkLANs(f.LANs); err != nil {
		return err
	}
	if err := uplink.Names(f.VPNs).Check(); err != nil {
		return fmt.Errorf("--vpn: %w", err)
	}
	if f.HTTP3 && !f.WholeDevice && !f.WireGuard.IsValid() {
		return errors.New("--http3 needs --tun; the proxy carries all UDP as it is")
	}
	f.StateDir, err = daemon.StateDir(f.StateDir)
	if err != nil {
		return err
	}
	if f.WireGuard.IsValid() {
		// Only "status" and "relink" use a gateway's proxy port, and they find it through the state folder.
		f.Listen, f.Password = "127.0.0.1:0", front.Password(rand.Text())
	} else if f.Password, err = readPassword(f.passwordFile); err != nil {
		return err
	}
	for _, text := range f.forwards {
		forward, err := daemon.ParseForward(text)
		if err != nil {
			return fmt.Errorf("--forward: %w", err)
		}
		f.Forwards = append(f.Forwards, forward)
	}
	if f.localAddr != "" {
		f.LocalAddr, err = netip.ParseAddr(f.localAddr)
		if err != nil {
			return fmt.Errorf("--local-addr: %q is not an IP address", f.localAddr)
		}
	}
	if err := f.readDNS(); err != nil {
		return err
	}
	if err := f.ruleFlags.checkStray(args); err != nil {
		return err
	}
	f.Rules, err = f.ruleFlags.read(f.DNS.Addr())
	if err != nil {
		return err
	}
	return f.readInvite(args)
}

func (f *clientFlags) readInvite(args []string) (err error) {
	switch {
	case len(args) > 0 && f.inviteFile != "":
		return errors.New("give the invite once: as an argument or with --invite-file")
	case len(args) == 1 && args[0] == "":
		return errors.New("the invite is empty")
	case len(args) == 1 && args[0] == "-":
		f.Invite, err = readSecret("-")
	case len(args) > 0: // several, if the link was pasted with spaces in it
		f.Invite = strings.Join(args, " ")
	case f.inviteFile != "":
		f.Invite, err = readSecret(f.inviteFile)
		f.Standing = f.inviteFile != "-"
		if isRereadable(f.inviteFile) {
			f.InviteFile = f.inviteFile
		}
	default:
		f.Invite, f.Standing = os.Getenv(daemon.InviteVariable), true
	}
	return err
}

// isRereadable is false of a pipe, and of the copy of a file that systemd makes for each start.
func isRereadable(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && filepath.Dir(path) != os.Getenv("CREDENTIALS_DIRECTORY")
}

func (f *clientFlags) readDNS() (err error) {
	if f.dns == "" {
		return nil
	}
	if !f.WholeDevice {
		return errors.New("--dns needs --tun; through the proxy, the exit looks up every name")
	}
	if f.dns == "exit" {
		f.RealAddresses = true
	} else if ip, err := netip.ParseAddr(f.dns); err == nil {
		f.DNS = netip.AddrPortFrom(ip, 53)
	} else if f.DNS, err = netip.ParseAddrPort(f.dns); err != nil {
		return fmt.Errorf("--dns: %q is not an IP address or \"exit\"", f.dns)
	}
	return nil
}
