package setup

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/carrier"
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

	// readFlags prints that file with each variable on one line.
	readFlags = `sed -e :more -e '/^[^#].*\\$/{N;s/\\\n//;b more' -e '}' ` + accountsFlags

	firstAPIPort = 8000 // the service's own default
)

// HasAccounts reports whether the server has the accounts service of some network.
func (s *Server) HasAccounts() bool { return s.facts["accounts"] != nil }

// CanServePages reports whether the installed program is recent enough for that.
func (s *Server) CanServePages() bool {
	_, err := s.run(programPath + " pages --help")
	return err == nil
}

// Owns reports whether an IP address leads straight to the server.
func (s *Server) Owns(ip netip.Addr) bool {
	isOnInterface := s.facts.has("address", ip.String()) && !s.facts.has("kept-address", ip.String()) // that may be one that it has lost
	return ip.IsValid() && (ip == s.Addr || ip == s.ExitAddr || isOnInterface)
}

// APIAddr returns where the service takes the calls of bots.
func (s *Server) APIAddr() string {
	if s.facts["accounts-api"] != nil {
		return s.facts.at("accounts-api", 0)
	}
	port := firstAPIPort
	for !s.HasAccounts() && (s.facts.has("port", strconv.Itoa(port)) || s.facts.has("own-port", strconv.Itoa(port))) {
		port++
	}
	return fmt.Sprint("127.0.0.1:", port)
}

const flagsText = `# The flags of "larchway accounts serve" for network %x
# After a change, run "systemctl restart larchway-accounts".
API_FLAGS="--listen %s"
PAGES_FLAGS="%s"
`

// pagesWords returns the server's flags for pages, each with its value.
func (s *Server) pagesWords() (flags [][]string) {
	for _, word := range s.facts["pages-flags"] {
		if strings.HasPrefix(word, "--") {
			flags = append(flags, []string{word})
		} else if last := len(flags) - 1; last >= 0 {
			flags[last] = append(flags[last], word)
		}
	}
	return flags
}

// pagesFlag returns the value of one, or "".
func (s *Server) pagesFlag(name string) string {
	for _, words := range s.pagesWords() {
		if value, found := strings.CutPrefix(strings.Replace(strings.Join(words, " "), "=", " ", 1), name+" "); found {
			return value
		}
	}
	return ""
}

// pagesFlags returns those for a port. They keep the cover site that the operator has chosen.
func (s *Server) pagesFlags(p Port) string {
	flags := []string{"--pages-listen", p.bound().String()}
	if p.ACME != "" {
		flags = append(flags, "--pages-acme", p.ACME)
	}
	for _, words := range s.pagesWords() {
		isCertificate := strings.HasPrefix(words[0], "--pages-cert") || strings.HasPrefix(words[0], "--pages-key")
		if strings.HasPrefix(words[0], "--pages-site-") || isCertificate && p.ACME == "" && s.record.Service.Host.Pin == (carrier.Pin{}) {
			flags = append(flags, words...)
		}
	}
	return strings.Join(flags, " ")
}

// setAsideDatabase is for a server that has had another network's service. A database has its network's key.
const setAsideDatabase = `cd /var/lib/larchway-accounts 2>/dev/null && [ -s accounts.db ] || exit 0
! cat accounts.db accounts.db-wal 2>/dev/null | od -An -vtx1 | tr -d ' \n' | grep -q "$key" || exit 0
systemctl disable --now larchway-accounts 2>/dev/null || true
aside=earlier-network-$(date +%s)
mkdir -p $aside
for file in accounts.db-* accounts.db; do [ ! -e $file ] || mv $file $aside; done
`

// startAccounts notes a change on the disk before it makes it, so that the next run restarts the service if this one does not get to.
const startAccounts = `cd /etc/larchway
[ ! -e accounts.pages$staged ] || { ` + readFlags + ` | grep -v '^PAGES_FLAGS='; cat accounts.pages$staged; } >accounts.env$staged
! $restart || touch accounts.changed
for file in accounts.env accounts.key; do
	if [ -e $file$staged ]; then part=$file$staged; else part=$file.new; fi
	[ -e $part ] || continue
	cmp -s $part $file || touch accounts.changed
	chmod 600 $part; sync $part .; mv $part $file
done
systemctl daemon-reload
[ ! -e accounts.changed ] || systemctl try-restart larchway-accounts
systemctl enable --now larchway-accounts
rm -f accounts.changed
`

// StartAccounts runs the record's service on a key. One that runs is restarted if anything has changed, or with restart.
// Of the operator's edits to its flags, it replaces only those that the port needs.
func (s *Server) StartAccounts(network fleet.PublicKey, key []byte, restart bool) error {
	p := s.record.Service.Port
	_, err := s.run("mkdir -p -m 700 /etc/larchway")
	if err == nil && !s.HasAccounts() {
		_, err = s.run(alone + fmt.Sprintf("key=%x\n", network[:]) + setAsideDatabase)
		if err == nil {
			err = s.put(accountsFlags+staged, "600", fmt.Appendf(nil, flagsText, network[:6], s.APIAddr(), s.pagesFlags(p)))
		}
	} else if err == nil && !s.keepsPagesFlags(s.record.Service) && (s.mustBind(p) || p.ACME != s.pagesFlag("--pages-acme")) {
		err = s.put("/etc/larchway/accounts.pages"+staged, "600", fmt.Appendf(nil, "PAGES_FLAGS=\"%s\"\n", s.pagesFlags(p)))
	}
	if err == nil {
		err = s.put(accountsKey+".new", "600", key)
	}
	if err == nil {
		_, err = s.run(alone + fmt.Sprintf("staged=%s restart=%t\n", staged, restart) + startAccounts)
	}
	return err
}

// RestartAccounts has the service start afresh.
func (s *Server) RestartAccounts() error {
	_, err := s.run(alone + "systemctl restart " + accountsUnit)
	return err
}

// AwaitAccounts returns once the service says that it is healthy. If sshd forbids forwarding, it can only see that it listens.
func (s *Server) AwaitAccounts(ctx context.Context) error {
	host, port, err := net.SplitHostPort(s.APIAddr())
	if err != nil {
		return fmt.Errorf("--listen in %s: %w", accountsFlags, err)
	}
	if ip, _ := netip.ParseAddr(host); host == "" || ip.IsUnspecified() {
		host = "127.0.0.1"
	}
	isHealthy := func() bool { return s.isHealthy(ctx, net.JoinHostPort(host, port)) }
	if !s.forwards(ctx) {
		isHealthy = func() bool { return s.listens(port) }
	}
	if !await(ctx, startWait, isHealthy) {
		return cmp.Or(ctx.Err(), fmt.Errorf("after %v it still does not serve. It must be able to call half of the exits. Its log ends with %q", startWait, s.lastWords(accountsUnit)))
	}
	return nil
}

// isHealthy asks from inside the server and sends no secret, so it takes any certificate.
func (s *Server) isHealthy(ctx context.Context, api string) bool {
	transport := &http.Transport{DialContext: s.inside.DialContext, DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	status := func(scheme string) int {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+api+"/health", nil)
		if err != nil {
			return 0
		}
		response, err := (&http.Client{Transport: transport, Timeout: reachWait}).Do(request)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	plain := status("http")
	return plain == http.StatusOK || plain == http.StatusBadRequest && status("https") == http.StatusOK
}

// AccountsKey returns the server's delegated key, which it keeps in the kit dir. It makes a new one in place of one that is
// revoked, is soon to expire, or knows no exit in service. It also returns all of the server's other keys, revoked or not.
func (s *Server) AccountsKey(a *authority.Authority, dir string) (key []byte, others []authority.Access, err error) {
	path := filepath.Join(dir, s.record.ID+".key")
	all, err := a.Accesses(entry.Keys)
	if err != nil {
		return nil, nil, err
	}
	if others, err = s.record.keys(a); err != nil {
		return nil, nil, err
	}
	if old, err := authority.OpenServiceKey(path); err == nil && isSound(old, a, all) {
		others = slices.DeleteFunc(others, func(k authority.Access) bool { return k.ID == uint64(old.Registrar.DB().Grant.Number) })
	} else if err := s.newKey(a, all, path); err != nil {
		return nil, nil, err
	}
	key, err = os.ReadFile(path)
	return key, others, err
}

func (s *Server) newKey(a *authority.Authority, earlier []authority.Access, path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	name := s.record.ID
	for i := 2; slices.ContainsFunc(earlier, func(k authority.Access) bool { return k.Name == name }); i++ {
		name = fmt.Sprint(s.record.ID, "-", i)
	}
	if err := statefile.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	defer a.HandBack(path)
	return a.NewServiceKey(name, time.Now().Add(keyLife), path)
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
	if err := s.checkCallsAnExit(a); err != nil {
		return nil, err
	}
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
