package setup

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/firewall"
	"larchway.example/larchway/internal/fleet/kit"
)

const (
	accountsUnit  = "larchway-accounts"
	accountsKey   = "/etc/larchway/accounts.key"
	accountsFlags = "/etc/larchway/accounts.env"

	// A run replaces a key that has under half of this left.
	keyLife = 2 * 365 * 24 * time.Hour

	httpsPort, secondHTTPSPort, firstAPIPort = 443, 8443, 8000
)

// HasAccounts reports whether the server has the accounts service of some network.
func (s *Server) HasAccounts() bool { return s.facts["accounts"] != nil }

// HasOnlyAccounts reports whether it has that, and has never had a node.
func (s *Server) HasOnlyAccounts() bool {
	return s.HasAccounts() && s.facts["network"] == nil && !s.HasNodes()
}

// CheckAccounts fails if the server has another network's service.
func (s *Server) CheckAccounts(a *authority.Authority) error {
	if s.HasAccounts() && !s.facts.has("accounts", kit.NetworkID(a)) {
		return errors.New("the server has the accounts service of another network. Give that network's folder with --net, or stop it and empty /etc/larchway")
	}
	return nil
}

// CanServePages reports whether the installed program is recent enough for that.
func (s *Server) CanServePages() bool {
	_, err := s.run(programPath + " pages --help")
	return err == nil
}

// Owns reports whether an IP address leads straight to the server.
func (s *Server) Owns(ip netip.Addr) bool {
	return ip == s.Addr || ip == s.ExitAddr || s.facts.has("address", ip.String())
}

// Accounts is how the service is to run on a server.
type Accounts struct {
	Host   fleet.Mirror // where the public finds its pages
	Listen netip.AddrPort
	acme   string // the name to get a certificate for
}

// PlanAccounts returns how to serve pages at host, which may be a CDN's. If that is zero, it chooses a port of the server.
// With alone, the server has no nodes.
func (s *Server) PlanAccounts(a *authority.Authority, host fleet.Mirror, alone bool) (Accounts, error) {
	own, port := s.Addr, uint16(httpsPort)
	switch {
	case host.URL != "" && s.Owns(host.Addr.Addr()):
		own, port = host.Addr.Addr(), host.Addr.Port()
	case alone:
	case host.URL != "":
		port = secondHTTPSPort // which CDNs pass on
	default:
		own, port = s.ExitAddr, s.pagesPort(a)
	}
	plan := Accounts{Host: host, Listen: netip.AddrPortFrom(own, port)}
	if host.URL == "" {
		plan.Host = fleet.Mirror{URL: "https://" + hostOf(plan.Listen) + "/", Addr: plan.Listen}
	}
	if s.isTaken(a, plan.Listen) {
		return plan, fmt.Errorf("port %d of the server is taken, so give --pages-url another, such as :%d, or use a second server with --accounts-only", port, secondHTTPSPort)
	}
	u, _ := url.Parse(plan.Host.URL) // it has been validated
	isDirect, isName := plan.Host.Addr == plan.Listen, net.ParseIP(u.Hostname()) == nil
	if isDirect && isName && port == httpsPort {
		plan.acme = u.Hostname()
	} else if isDirect {
		plan.Host.Pin = a.PagesSeed().Pin()
	}
	if own == s.Addr && s.behindNAT() {
		plan.Listen = netip.AddrPortFrom(netip.PrefixFrom(own, 0).Masked().Addr(), port)
	}
	return plan, nil
}

// hostOf returns an address as a URL has it.
func hostOf(at netip.AddrPort) string {
	text := at.String()
	if at.Port() == httpsPort {
		return text[:len(text)-len(":443")]
	}
	return text
}

func holds(n *authority.Node, at netip.AddrPort) bool {
	last := n.Addr.Port()
	if n.Role == fleet.RoleExit {
		last = fleet.DirectoryAddr(n.Addr).Port()
	}
	return n.Addr.Addr() == at.Addr() && n.Addr.Port() <= at.Port() && at.Port() <= last
}

func (s *Server) isTaken(a *authority.Authority, at netip.AddrPort) bool {
	return s.facts.has("port", strconv.Itoa(int(at.Port()))) || slices.ContainsFunc(a.InService(), func(n *authority.Node) bool { return holds(n, at) })
}

// pagesPort is the one on which most web servers have a second site, since a range of our own would mark the machine.
// A CDN that is added later then keeps the port, and so the earlier addresses.
func (s *Server) pagesPort(a *authority.Authority) uint16 {
	port := uint16(secondHTTPSPort)
	for s.isTaken(a, netip.AddrPortFrom(s.ExitAddr, port)) {
		port++
	}
	return port
}

// APIAddr returns where the service takes the calls of bots.
func (s *Server) APIAddr() string {
	if s.facts["accounts-api"] != nil {
		return s.facts.at("accounts-api", 0)
	}
	port := firstAPIPort
	for s.facts.has("port", strconv.Itoa(port)) || s.facts.has("own-port", strconv.Itoa(port)) {
		port++
	}
	return fmt.Sprint("127.0.0.1:", port)
}

const flagsText = `# The flags of "larchway accounts serve" for network %s
# After a change, run "systemctl restart larchway-accounts".
API_FLAGS="--listen %s"
PAGES_FLAGS="%s"
`

// WriteAccounts puts a plan on the server. Of an earlier one, it changes only the flags for pages.
func (s *Server) WriteAccounts(network string, plan Accounts) error {
	flags := "--pages-listen " + plan.Listen.String()
	if plan.acme != "" {
		flags += " --pages-acme " + plan.acme
	}
	if s.HasAccounts() {
		_, err := s.run(fmt.Sprintf(`sed -i 's|^PAGES_FLAGS=.*|PAGES_FLAGS="%s"|' %s`, flags, accountsFlags))
		return err
	}
	if _, err := s.run("mkdir -p -m 700 /etc/larchway"); err != nil {
		return err
	}
	return s.put(accountsFlags, "600", fmt.Appendf(nil, flagsText, network, s.APIAddr(), flags))
}

// StartAccounts starts the service on a key. One that runs is restarted if its key has changed, or with restart.
func (s *Server) StartAccounts(key []byte, restart bool) error {
	if err := s.put(accountsKey+".new", "600", key); err != nil {
		return err
	}
	script := fmt.Sprintf(`restart=%[3]t
if [ -e %[1]s.new ]; then cmp -s %[1]s.new %[1]s || restart=true; mv %[1]s.new %[1]s; fi
systemctl daemon-reload
if $restart; then systemctl try-restart %[2]s; fi
systemctl enable --now %[2]s`, accountsKey, accountsUnit, restart)
	_, err := s.run(alone + script)
	return err
}

// AccountsKey returns the server's delegated key, which it keeps in the kit dir. It makes a new one in place of one that is
// revoked, is soon to expire, or knows no exit in service. It then returns the names of those that should be revoked.
func (s *Server) AccountsKey(a *authority.Authority, dir string) (key []byte, replaced []string, err error) {
	prefix := fmt.Sprintf("server-%08x", crc32.ChecksumIEEE(s.Addr.AsSlice()))
	path := filepath.Join(dir, prefix+".key")
	keys, err := a.Accesses(entry.Keys)
	if err != nil {
		return nil, nil, err
	}
	if old, err := authority.OpenServiceKey(path); err != nil || !isSound(old, a, keys) {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		name := prefix
		for i := 2; slices.ContainsFunc(keys, func(k authority.Access) bool { return k.Name == name }); i++ {
			if slices.ContainsFunc(keys, func(k authority.Access) bool { return k.Name == name && !k.Revoked }) {
				replaced = append(replaced, name)
			}
			name = fmt.Sprint(prefix, "-", i)
		}
		if err := statefile.MakeDir(dir); err != nil {
			return nil, nil, err
		}
		if err := a.NewServiceKey(name, time.Now().Add(keyLife), path); err != nil {
			return nil, nil, err
		}
		a.HandBack(path)
	}
	key, err = os.ReadFile(path)
	return key, replaced, err
}

func isSound(key *authority.Mandate, a *authority.Authority, keys []authority.Access) bool {
	grant := key.Registrar.DB().Grant
	isLogged := slices.ContainsFunc(keys, func(k authority.Access) bool { return k.ID == uint64(grant.Number) && !k.Revoked })
	knowsAnExit := slices.ContainsFunc(key.Nodes, func(signed []byte) bool {
		known, err := fleet.ParseRecord(signed)
		return err == nil && known.Exit != nil && slices.ContainsFunc(a.InService(), func(n *authority.Node) bool {
			return n.Role == fleet.RoleExit && n.Addr == known.Exit.Addr && n.Record.Exit.Key == known.Exit.Key
		})
	})
	return isLogged && knowsAnExit && time.Until(grant.Expires) > keyLife/2
}

// Admit lets a server with no nodes through every exit's firewall, and writes a kit to dir.
func (s *Server) Admit(a *authority.Authority, dir string) (warnings []string, err error) {
	ranges := kit.Operators(a)
	if len(ranges) == 0 {
		return nil, nil // the exits admit everybody
	}
	for _, ip := range append(s.otherAddrs(), s.Addr) {
		if !firewall.Rule(ranges).Admits(ip) {
			ranges = append(ranges, netip.PrefixFrom(ip, ip.BitLen()))
		}
	}
	return kit.Write(dir, a, &ranges)
}
