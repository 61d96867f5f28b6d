package setup

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/proxy"

	"larchway.example/larchway/internal/fleet/directory"
)

// describe prints what we need to know of a server. Each line is a word and its values.
const describe = `
[ "$(uname -s)" = Linux ] && [ -d /run/systemd/system ] || { echo 'this is not Linux with systemd'; exit 1; }
[ "$(systemctl --version | sed -n '1s/^systemd \([0-9]*\).*/\1/p')" -ge 247 ] || { echo 'systemd 247 or later is needed, as in Debian 11 or Ubuntu 22.04'; exit 1; }
for program in ip ss gzip flock; do command -v $program >/dev/null || { echo "$program is not installed"; exit 1; }; done
echo connection $connection
echo processor $(uname -m)
sed -n 's/^MemTotal: *\([0-9]*\).*/memory \1/p' /proc/meminfo
ip -o addr | sed -n 's/^[0-9]*: \([^ ]*\) *inet6* \([^ /]*\).*/address \2\n\1-address \2/p'
for far in 192.0.2.1 2001:db8::1; do ip route get $far 2>/dev/null | sed -n 's/.* src \([^ ]*\).*/source \1/p'; done
ss -Hlntup | while read -r _ _ _ _ addr rest; do case $rest in *'"larchway"'*) echo own-port "${addr##*:}"; echo own-socket "$addr" ;; *) echo port "${addr##*:}" ;; esac; done
[ ! -e /usr/bin/larchway ] || echo program $(sha256sum </usr/bin/larchway)
for file in /etc/larchway/*.toml; do [ ! -e "$file" ] || echo node "$(basename "$file" .toml)"; done
for file in /usr/lib/systemd/system/larchway-*; do echo unit "${file##*/}"; done
for file in /etc/larchway/kit-*; do [ ! -e "$file" ] || echo network "${file##*-}"; done
for state in /var/lib/larchway-* /var/lib/private/larchway-*; do case ${state##*/} in *-accounts | *-exit?* | *-relay?*) [ -z "$(ls -A "$state/" 2>/dev/null)" ] || echo state "$state" ;; esac; done
sed -n 's/^ExecStart=ip address replace \([^ ]*\).*/kept-address \1/p' /etc/systemd/system/larchway-address.service 2>/dev/null || true
[ ! -e /etc/larchway/hop.invite ] || echo hop yes
[ ! -e /etc/larchway/hop.env ] || sed -n '/^PORTS=/{s/[=,"]/ /g;s/^PORTS/hop-port/p}' /etc/larchway/hop.env
[ ! -e /etc/larchway/accounts.key ] || echo accounts-key $(sha256sum </etc/larchway/accounts.key)
[ ! -e /etc/larchway/accounts.env ] || ` + readFlags + ` | tr -d "\"'" |
	sed -n -e 's/^#.* for network /accounts /p' -e 's/^API_FLAGS=.*--listen[ =]\([^ ]*\).*/accounts-api \1/p' -e 's/^PAGES_FLAGS=/pages-flags /p'
`

// facts holds the values that followed each first word in a text.
type facts map[string][]string

func parseFacts(text string) facts {
	f := facts{}
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) > 0 {
			f[words[0]] = append(f[words[0]], words[1:]...)
		}
	}
	return f
}

func (f facts) has(key, value string) bool { return slices.Contains(f[key], value) }

// at returns the i'th value of a key, or "".
func (f facts) at(key string, i int) string {
	if i < len(f[key]) {
		return f[key][i]
	}
	return ""
}

func (f facts) addrAt(key string, i int) netip.Addr {
	ip, _ := netip.ParseAddr(f.at(key, i))
	return ip.Unmap().WithZone("")
}

// A Server is a machine to which we are logged in as root.
type Server struct {
	Target Target
	Addr   netip.Addr // its public address
	// ExitAddr is that of its exits, once it has been chosen. It is Addr unless the server has a second.
	ExitAddr netip.Addr

	*login
	facts facts
	// record is set by Recognise.
	record *Record
	// exitAddrs are those of the exits that it has already.
	exitAddrs []netip.Addr
	// indirect says that ssh goes through a proxy. This computer must then not be seen to call the server.
	indirect bool
	// operator is where this computer's calls come from, as the server sees them.
	operator netip.Addr
	// choices are the addresses from which Addr was taken, unless the operator gave it.
	choices []netip.Addr
}

// Open logs in, and changes nothing. If addr is zero, it chooses one of the server's public addresses.
func Open(ctx context.Context, t Target, addr netip.Addr) (*Server, error) {
	args, err := t.args()
	if err != nil {
		return nil, err
	}
	show := exec.CommandContext(ctx, "ssh", append([]string{"-T", "-G"}, args...)...)
	show.Stderr = t.Messages
	text, err := show.Output()
	if err != nil {
		return nil, fmt.Errorf("running ssh: %w", err)
	}
	config := parseFacts(string(text))
	s := &Server{Target: t, Addr: addr, indirect: config["proxyjump"] != nil || config["proxycommand"] != nil}
	s.login, err = logIn(ctx, t, args)
	if err != nil {
		return nil, err
	}
	described, err := s.run(describe)
	s.facts = parseFacts(described)
	if err == nil && !addr.IsValid() {
		err = s.chooseAddr(ctx, config.at("hostname", 0))
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	s.operator = s.facts.addrAt("connection", 0)
	return s, nil
}

// Close logs out.
func (s *Server) Close() { s.close() }

// behindNAT reports whether the public address is on none of the server's interfaces, or only where keepAddress put it.
func (s *Server) behindNAT() bool {
	return !s.facts.has("address", s.Addr.String()) || s.facts.has("lo-address", s.Addr.String())
}

// otherAddrs returns the public addresses besides Addr from which the server's routes would send, such as that of the other family.
func (s *Server) otherAddrs() (others []netip.Addr) {
	for i := range s.facts["source"] {
		if ip := s.facts.addrAt("source", i); isPublic(ip) && ip != s.Addr {
			others = append(others, ip)
		}
	}
	return others
}

func (s *Server) memory() int64 {
	kib, _ := strconv.ParseInt(s.facts.at("memory", 0), 10, 64)
	return kib << 10
}

// WithLogin returns a context in which the operator calls this server's exits through the login, if
// sshd allows that. No firewall is then in the way, not even theirs after the operator's address has changed.
func (s *Server) WithLogin(ctx context.Context) context.Context {
	if !s.forwards(ctx) {
		return ctx
	}
	return s.callingExits(ctx, s.inside)
}

// forwards reports whether sshd lets the login make connections.
func (s *Server) forwards(ctx context.Context) bool {
	return reach(ctx, s.inside, net.JoinHostPort(s.facts.at("connection", 2), s.facts.at("connection", 3))) == nil
}

func (s *Server) callingExits(ctx context.Context, through proxy.ContextDialer) context.Context {
	for _, ip := range append(s.exitAddrs, s.ExitAddr) {
		ctx = directory.WithDialer(ctx, ip, through)
	}
	return ctx
}

// FromOutside undoes WithLogin, unless ssh goes through a proxy. A NAT may keep a server from calling its own public address.
func (s *Server) FromOutside(ctx context.Context) context.Context {
	if s.indirect {
		return ctx
	}
	return s.callingExits(ctx, nil)
}

// IsProxied reports whether this computer must not be seen to call the server.
func (s *Server) IsProxied() bool { return s.indirect || os.Getenv(directory.ProxyVariable) != "" }
