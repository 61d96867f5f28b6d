package nodefile

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"time"

	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/fleet"
)

// Settings are the part of a node file that an operator may edit. They matter
// only to the node itself. The authority can also change them from afar; see signed.go.
type Settings struct {
	Listen    netip.AddrPort // zero means the node's public address; see Node.BindAddr
	Metrics   string         // "auto", "off", or an IP address and port
	DrainTime time.Duration

	// For an exit.
	Memory      int64 // bytes
	MaxSessions int   // 0 means as many as Memory allows
	AllowDest   []netip.Prefix
	AllowSMTP   bool
	Resolver    netip.AddrPort // zero means the system's
	StartAlone  bool
	// StandbyWait is the longest round trip to a standby that new connections wait for.
	// A fetch pays that round trip, and survives the exit's death until it has been passed on.
	// Raise it where exits are far apart and often die; see journal/requests-that-outlive-an-exit.md.
	StandbyWait time.Duration
	MirrorDir   string
	MirrorEvery time.Duration
	// Firewall hides the exit's ports from scanners. It is off for a node that is added by hand, since it needs
	// the true source address of every node. "node bulk" turns it on; see journal/signed-settings.md.
	Firewall     bool
	OperatorFrom []netip.Prefix

	// For a relay.
	MaxCarriers int
	SiteDir     string
	SiteProxy   string // an http or https URL
	CertFile    string
	KeyFile     string
	ACME        bool
	ACMEEmail   string
	ACMEServer  string // "" means Let's Encrypt
	ACMERoots   string // a PEM file; "" means the system's
	BehindProxy bool
	// HideFromScans keeps a scan of addresses from listing the relay. It is off for a node that is added by hand, since it takes
	// port 80, and refuses a monitor or a CDN that asks by address. "setup" and "node bulk" turn it on; see journal/hiding-from-scans.md.
	HideFromScans bool `json:",omitempty"`
	// PlainTCP keeps the relay from hiding loss from its clients' kernels, which a censor that follows sequence numbers can see.
	// Phones with no UDP then send far more slowly on a lossy link; see journal/skipping-holes.md.
	PlainTCP    bool   `json:",omitempty"`
	MoveHook    string // a program
	MovesPerDay int    // 0 means DefaultMovesPerDay
	// CellAddresses is how many more addresses the relay holds at a time, each known to one cell of accounts. They keep
	// honest users served when the censor holds accounts. It is zero by default, since addresses cost money and need the
	// accounts service. Set it wherever strangers can get accounts; see journal/cells.md.
	CellAddresses int         `json:",omitempty"`
	CellSpares    []CellSpare `json:",omitempty"`
}

// DefaultMovesPerDay bounds what a censor can make the operator spend on addresses.
const DefaultMovesPerDay = 48

// Defaults returns the settings of a node whose file names none.
func Defaults(role fleet.Role) Settings {
	if role == fleet.RoleExit {
		return Settings{Metrics: "auto", DrainTime: time.Minute, Memory: 2 << 30, StandbyWait: 15 * time.Millisecond}
	}
	return Settings{Metrics: "auto", DrainTime: 10 * time.Second, MaxCarriers: 20000}
}

// Flags binds the settings of a role to flags. This is the one list of them:
// a flag's name is also its key in a node file, and its usage is the comment
// above that key.
func (s *Settings) Flags(role fleet.Role) *pflag.FlagSet {
	f := pflag.NewFlagSet(role.String(), pflag.ContinueOnError)
	f.SortFlags = false
	f.Var(addrValue(&s.Listen), "listen", "address to bind and send from, if not the public one (behind NAT or a reverse proxy)")
	f.Var(metricsValue(&s.Metrics), "metrics", `address for /metrics and /healthz; "auto" is a port on loopback, "off" is none`)
	f.Var(durationValue(&s.DrainTime), "drain-time", "how long open work may go on after SIGTERM")
	if role == fleet.RoleExit {
		f.Var(sizeValue(&s.Memory), "memory", "budget for the heap and the kernel's socket buffers together; the exit takes at most three quarters of its machine's or cgroup's memory")
		f.Var(countValue(&s.MaxSessions, 0), "max-sessions", "refuse new sessions beyond this many; 0 leaves it to the memory budget")
		f.Var((*prefixList)(&s.AllowDest), "allow-dest", "private or special address ranges that clients may reach, such as 10.1.0.0/16")
		f.BoolVar(&s.AllowSMTP, "allow-smtp", s.AllowSMTP, "let clients reach port 25")
		f.Var(addrValue(&s.Resolver), "resolver", "DNS server for destinations' names, such as 192.0.2.53:53, if not the system's")
		f.Var(durationValue(&s.StandbyWait), "standby-wait", "if the standby answers within this, a new connection waits for it, so that a request not yet passed on survives this exit; 0s is never")
		f.BoolVar(&s.StartAlone, "start-alone", s.StartAlone, "admit clients without catching up from another exit, at the risk of missing a revocation")
		f.StringVar(&s.MirrorDir, "mirror-dir", s.MirrorDir, "folder in which to keep each account's file, for you to copy to the mirrors")
		f.Var(durationValue(&s.MirrorEvery), "mirror-every", "least time between two writings of mirror-dir, each of which touches only the files that have changed")
		f.BoolVar(&s.Firewall, "firewall", s.Firewall, "drop what comes to the exit's own port from anyone but the network's nodes")
		f.Var((*prefixList)(&s.OperatorFrom), "operator-from", "with firewall, also close the control port to all but the nodes and these ranges")
		return f
	}
	f.Var(countValue(&s.MaxCarriers, 1), "max-carriers", "refuse new carriers beyond this many")
	f.StringVar(&s.SiteDir, "site-dir", s.SiteDir, "folder to serve as the relay's web site, in place of an empty one")
	f.Var(urlValue(&s.SiteProxy), "site-proxy", "URL of a real site to serve through the relay, in place of an empty one")
	f.StringVar(&s.CertFile, "cert-file", s.CertFile, "PEM certificate chain for the server name, in place of a generated one")
	f.StringVar(&s.KeyFile, "key-file", s.KeyFile, "PEM private key for cert-file")
	f.BoolVar(&s.ACME, "acme", s.ACME, "get and renew a certificate for the server name by ACME, accepting the issuer's terms")
	f.StringVar(&s.ACMEEmail, "acme-email", s.ACMEEmail, "contact address for the ACME account")
	f.Var(urlValue(&s.ACMEServer), "acme-server", "ACME directory URL, if not Let's Encrypt's")
	f.StringVar(&s.ACMERoots, "acme-roots", s.ACMERoots, "PEM roots to trust for acme-server, if not the system's")
	f.BoolVar(&s.BehindProxy, "behind-proxy", s.BehindProxy, "a reverse proxy or CDN ends TLS at the public address; serve plain HTTP on listen")
	f.BoolVar(&s.HideFromScans, "hide-from-scans", s.HideFromScans, "refuse visitors who do not know a server name that clients use, and redirect port 80, as a common web server does")
	f.BoolVar(&s.PlainTCP, "plain-tcp", s.PlainTCP, "never acknowledge a client's lost TCP segments, which a censor could notice; phones with no UDP then send far more slowly under loss")
	f.StringVar(&s.MoveHook, "move-hook", s.MoveHook, "program that gets a burned relay a new address and prints it, once the spares are used")
	f.Var(countValue(&s.MovesPerDay, 0), "moves-per-day", fmt.Sprintf("most moves in a day, of which a quarter may come at once; 0 means %d", DefaultMovesPerDay))
	f.Var(countValue(&s.CellAddresses, 0), "cell-addresses", "most further addresses to serve at a time, each of which the accounts service tells to one cell of accounts")
	f.Var((*spareList)(&s.CellSpares), "cell-spares", "addresses for cells, each used once and before any from move-hook; behind NAT, each is PUBLIC:PORT=LOCAL:PORT")
	return f
}

// SameCertificate reports whether a relay takes its certificate from the same place under both settings.
func (s *Settings) SameCertificate(other *Settings) bool {
	return s.CertFile == other.CertFile && s.ACME == other.ACME && s.BehindProxy == other.BehindProxy
}

// OwnCertificate reports whether a relay's clients see some other certificate
// than the generated one.
func (s *Settings) OwnCertificate() bool {
	return s.ACME || s.CertFile != "" || s.BehindProxy
}

// Follow keeps Listen on a node's public address as that changes, if it was there.
// An address behind NAT or a proxy stays, since its front leads to it.
func (s *Settings) Follow(from, to netip.AddrPort) {
	switch ip := s.Listen.Addr(); {
	case s.BehindProxy:
	case s.Listen == from:
		s.Listen = to
	case ip.IsUnspecified() && s.Listen.Port() == from.Port():
		s.Listen = netip.AddrPortFrom(ip, to.Port())
	}
}

// Merge makes in s the changes that lead from base to edited. It leaves out, and
// returns, the keys that s has changed in another way, or that were set since base to what they were.
func (s *Settings) Merge(role fleet.Role, base, edited Settings, setSince func(key string) bool) (clashes []string, err error) {
	before, after := base.Flags(role), edited.Flags(role)
	s.Flags(role).VisitAll(func(f *pflag.Flag) {
		was, wanted := before.Lookup(f.Name).Value.String(), after.Lookup(f.Name).Value.String()
		switch now := f.Value.String(); {
		case wanted == was || wanted == now:
		case now != was || setSince(f.Name):
			clashes = append(clashes, f.Name)
		default:
			err = errors.Join(err, Replace(f.Value, wanted))
		}
	})
	return clashes, err
}

// Replace gives a setting a new value, where Set would add to a list.
func Replace(setting pflag.Value, text string) error {
	if list, ok := setting.(pflag.SliceValue); ok {
		return list.Replace([]string{text})
	}
	return setting.Set(text)
}

// A settingError blames one key, so that a file can name its line.
type settingError struct {
	key string
	err error
}

func (e *settingError) Error() string { return e.key + ": " + e.err.Error() }

func conflict(key, reason string) error { return &settingError{key, errors.New(reason)} }

// check finds settings that contradict each other or the node's record,
// which tells clients whether to expect the relay's own certificate.
func (s *Settings) check(r *fleet.Record, ownCertificate bool) error {
	if r.Exit != nil {
		if fleet.DirectoryAddr(s.Listen).Port() < s.Listen.Port() {
			return conflict("listen", "an exit also needs the two ports after its own")
		}
		return nil
	}
	const announce = `clients must be told of this change: make it with "larchway node set"`
	switch {
	case s.SiteDir != "" && s.SiteProxy != "":
		return conflict("site-proxy", "a relay has one site, and site-dir is set too")
	case s.CertFile != "" && s.KeyFile == "":
		return conflict("cert-file", "it needs key-file too")
	case s.CertFile == "" && s.KeyFile != "":
		return conflict("key-file", "it needs cert-file too")
	case s.ACME && s.CertFile != "":
		return conflict("acme", "a relay has one certificate, and cert-file is set too")
	case s.BehindProxy && (s.ACME || s.CertFile != ""):
		return conflict("behind-proxy", "the proxy holds the certificate, so leave acme and cert-file unset")
	case s.BehindProxy && !s.Listen.IsValid():
		return conflict("behind-proxy", "it needs listen, the address to which the proxy forwards")
	case s.BehindProxy != r.Relay.Proxied():
		return conflict("behind-proxy", announce)
	case s.OwnCertificate() != ownCertificate:
		if s.ACME {
			return conflict("acme", announce)
		}
		return conflict("cert-file", announce)
	}
	return nil
}

func checkURL(text string) error {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return fmt.Errorf("%q is not a URL such as https://example.org", text)
	}
	return nil
}
