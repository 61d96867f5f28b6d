package setup

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// This file decides how a server runs the accounts service, from its record, its facts and the folder. It changes none of the last two.

const httpsPort, secondHTTPSPort = 443, 8443

// A Service is how a server runs the accounts service.
type Service struct {
	Port
	// Host is where the public finds these pages, which may be at a CDN. It is zero if that is not known.
	Host fleet.Mirror `json:",omitzero"`
	// Withheld says that Host is self-signed, and that the operator has not chosen it.
	Withheld bool `json:",omitempty"`
	// Alone says that the server was set up to run this and no node.
	Alone bool `json:",omitempty"`
	// Replaces is set while links are yet to name Host, and is the host that they name. If that changes, the move is off.
	Replaces *fleet.Mirror `json:",omitempty"`
}

// A Port is where the service answers the short addresses.
type Port struct {
	At netip.AddrPort
	// Everywhere binds the port on all of the server's addresses.
	Everywhere bool `json:",omitempty"`
	// ACME is the name to get a certificate for.
	ACME string `json:",omitempty"`
}

func (p Port) bound() netip.AddrPort {
	if p.Everywhere {
		return everywhere(p.At)
	}
	return p.At
}

func everywhere(at netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.PrefixFrom(at.Addr(), 0).Masked().Addr(), at.Port())
}

// observeService brings the record's service up to date with the server and the folder. The operator
// may have removed the service or edited its flags, and an earlier release may have installed it.
func (s *Server) observeService(a *authority.Authority) error {
	r, host := s.record, a.Pages().Host
	if v := r.Service; v != nil && v.Replaces != nil {
		if *v.Replaces == host {
			return nil // a run was interrupted, so the server may be behind the record
		}
		v.Replaces = nil
	}
	keys, err := r.keys(a)
	if !s.HasAccounts() && !r.serves(host) && !slices.ContainsFunc(keys, isLive) {
		r.Service = nil
		return err
	}

	isDirect := s.Owns(host.Addr.Addr()) || r.hasHad(a, host.Addr.Addr())
	if r.Service == nil {
		r.Service = &Service{Alone: len(r.Nodes) == 0}
		switch {
		case isDirect:
			r.Service.Port = s.directPort(host)
		case r.Service.Alone:
			r.Service.Port = s.portAt(netip.AddrPortFrom(s.Addr, httpsPort))
		default:
			r.Service.Port = s.portAt(netip.AddrPortFrom(s.Addr, secondHTTPSPort))
		}
	}
	if bound, known := s.boundPages(); known {
		v := r.Service
		v.Port = Port{At: bound, ACME: s.pagesFlag("--pages-acme")}.within(v.At.Addr())
	}
	if isDirect && host.Addr.Port() == r.Service.At.Port() {
		r.Service.Host, r.Service.Withheld = host, a.Pages().IsWithheld()
	}
	return err
}

func isLive(key authority.Access) bool { return !key.Revoked }

// within says which address is meant, if the port is bound on all.
func (p Port) within(ip netip.Addr) Port {
	if p.At.Addr().IsUnspecified() {
		p.At, p.Everywhere = netip.AddrPortFrom(ip, p.At.Port()), true
	}
	return p
}

// boundPages returns where the server's flags have the pages.
func (s *Server) boundPages() (netip.AddrPort, bool) {
	text := s.pagesFlag("--pages-listen")
	if strings.HasPrefix(text, ":") {
		text = "0.0.0.0" + text
	}
	at, err := netip.ParseAddrPort(text)
	return at, err == nil
}

func (s *Server) portAt(at netip.AddrPort) Port {
	return Port{At: at, Everywhere: at.Addr() == s.Addr && s.behindNAT()}
}

// directPort is for a host that leads straight to the server.
func (s *Server) directPort(host fleet.Mirror) Port {
	p := s.portAt(host.Addr)
	if name := nameOf(host); name != "" && host.Addr.Port() == httpsPort {
		p.ACME = name
	}
	return p
}

// nameOf returns "" for a host whose URL has an IP address.
func nameOf(host fleet.Mirror) string {
	u, err := url.Parse(host.URL)
	if err != nil || net.ParseIP(u.Hostname()) != nil {
		return ""
	}
	return u.Hostname()
}

// hostAt returns the host of self-signed pages that have no name.
func hostAt(a *authority.Authority, at netip.AddrPort) fleet.Mirror {
	return fleet.Mirror{URL: "https://" + strings.TrimSuffix(at.String(), ":443") + "/", Addr: at, Pin: a.PagesSeed().Pin()}
}

// RunsOnlyAccounts reports whether the server is meant to have the service and no node.
// A server whose nodes are all retired is, if the run is only to upgrade it.
func (s *Server) RunsOnlyAccounts(a *authority.Authority, upgrade bool) bool {
	v := s.record.Service
	return v != nil && (v.Alone || upgrade) && !slices.ContainsFunc(s.record.nodes(a), isInService)
}

func isInService(n *authority.Node) bool { return n.State != fleet.Retired }

// ServiceWishes are what one run is asked to change.
type ServiceWishes struct {
	Alone bool         // the server is to have no node
	Host  fleet.Mirror // zero unless the operator names one
}

// PlanService returns how the server is to run the service, or nil if it is to have none. It saves that in the record.
func (s *Server) PlanService(a *authority.Authority, w ServiceWishes, dir string) (*Service, error) {
	if err := s.observeService(a); err != nil { // the folder may have caught up since
		return nil, err
	}
	present, named := s.record.Service, a.Pages().Host
	takesOver := w.Host.URL != "" || s.inheritsPages(a, w, dir)
	if present == nil && !takesOver {
		return nil, nil
	}
	var v Service
	if present != nil {
		v = *present
	}
	v.Alone = v.Alone || w.Alone
	if present != nil && !s.Owns(v.At.Addr()) {
		takesOver = takesOver || v.Host == named && v.Host.Addr.Addr() == v.At.Addr()
		s.followAddress(a, &v)
	}
	isRepeated := w.Host.URL == named.URL && w.Host.Addr == named.Addr
	switch {
	case w.Host.URL != "" && isRepeated && s.hasOwnCertificate():
		v.Host, v.Withheld = named, false
	case w.Host.URL != "":
		s.serveAt(a, &v, w.Host)
	case present == nil && s.Owns(named.Addr.Addr()):
		v.Port, v.Host, v.Withheld = s.directPort(named), named, a.Pages().IsWithheld()
	case present == nil:
		v.Port = s.portAt(s.freePort(a, v.Alone))
	}
	if takesOver && v.Host.URL == "" {
		v.Host, v.Withheld = hostAt(a, v.At), true
	}
	if takesOver {
		v.Replaces = &named
	}
	if !s.keepsPagesFlags(&v) && s.mustBind(v.Port) && s.isTaken(a, v.Port) {
		return nil, fmt.Errorf("port %d of the server is taken, so give --pages-url another, such as :%d, or use a second server with --accounts-only", v.At.Port(), secondHTTPSPort)
	}
	s.record.Service = &v
	return &v, s.saveRecord(a, dir)
}

// inheritsPages reports whether the short addresses are to move to the server, though the operator has named no host.
func (s *Server) inheritsPages(a *authority.Authority, w ServiceWishes, dir string) bool {
	named, isNew := a.Pages().Host, s.record.Service == nil
	hasExits := slices.ContainsFunc(s.record.nodes(a), func(n *authority.Node) bool { return n.Role == fleet.RoleExit && isInService(n) })
	switch {
	case w.Alone && (isNew || s.othersPagesHaveNoKey(a, dir)), !isNew && named.URL == "":
		return true
	case isNew && s.record.NoService:
		return false
	case !hasExits:
		return false // a relay's server is the likeliest to be found and seized
	case named.URL == "", isNew && s.Owns(named.Addr.Addr()):
		return true
	}
	b, _ := openBook(a, dir) // as in Recognise
	theirs := b.find(func(r *Record) bool { return !s.record.isCalled(r.ID) && r.hasHad(a, named.Addr.Addr()) })
	if theirs == nil || s.Owns(named.Addr.Addr()) || theirs.Service != nil && theirs.Service.Alone {
		return false
	}
	return len(theirs.Nodes) > 0 && !slices.ContainsFunc(theirs.nodes(a), isInService)
}

// othersPagesHaveNoKey reports whether links name another server, all of whose keys are revoked, as after its seizure.
func (s *Server) othersPagesHaveNoKey(a *authority.Authority, dir string) bool {
	b, _ := openBook(a, dir) // as in Recognise
	theirs := b.find(func(r *Record) bool { return !s.record.isCalled(r.ID) && r.serves(a.Pages().Host) })
	if theirs == nil {
		return false
	}
	keys, err := theirs.keys(a)
	return err == nil && !slices.ContainsFunc(keys, isLive)
}

// DeclineService says whether later runs are to leave the service out too.
func (s *Server) DeclineService(declined bool) { s.record.NoService = declined }

// hasOwnCertificate reports whether the operator has given the pages one, or a proxy that has one.
func (s *Server) hasOwnCertificate() bool {
	return s.pagesFlag("--pages-cert") != "" || s.facts.has("pages-flags", "--pages-behind-proxy")
}

// followAddress moves a service from an address that the server has lost. A name stays, and so does a CDN.
func (s *Server) followAddress(a *authority.Authority, v *Service) {
	isDirect := v.Host.Addr.Addr() == v.At.Addr()
	acme := v.ACME
	v.Port = s.portAt(netip.AddrPortFrom(s.ExitAddr, v.At.Port()))
	v.ACME = acme
	if isDirect && nameOf(v.Host) != "" {
		v.Host.Addr = v.At
	} else if isDirect {
		v.Host = hostAt(a, v.At)
	}
}

// serveAt has the pages answer at a host that the operator has named, and still at their earlier address if the port allows.
func (s *Server) serveAt(a *authority.Authority, v *Service, host fleet.Mirror) {
	earlier := v.Port
	switch {
	case s.Owns(host.Addr.Addr()):
		v.Port = s.directPort(host)
		if v.ACME == "" {
			host.Pin = a.PagesSeed().Pin()
		}
	case v.Alone:
		v.Port = s.portAt(netip.AddrPortFrom(s.Addr, cmp.Or(earlier.At.Port(), httpsPort)))
	default:
		v.Port = s.portAt(netip.AddrPortFrom(s.Addr, cmp.Or(earlier.At.Port(), secondHTTPSPort))) // which CDNs pass on
	}
	if earlier.At.Port() == v.At.Port() {
		if earlier.ACME != nameOf(host) { // the issuer cannot check a name that has gone to a CDN
			v.ACME = cmp.Or(v.ACME, earlier.ACME)
		}
		v.Everywhere = v.Everywhere || earlier.Everywhere || earlier.At != v.At
	}
	v.Host, v.Withheld = host, false
}

// freePort returns the one on which most web servers have a first or a second site, since a range of our own would mark the machine.
func (s *Server) freePort(a *authority.Authority, alone bool) netip.AddrPort {
	at := netip.AddrPortFrom(s.Addr, httpsPort)
	if alone && !s.isTaken(a, s.portAt(at)) {
		return at
	}
	for port := uint16(secondHTTPSPort); ; port++ {
		if at = netip.AddrPortFrom(s.ExitAddr, port); !s.isTaken(a, s.portAt(at)) {
			return at
		}
	}
}

// keepsPagesFlags reports whether the operator has turned the pages off, or put them at a name such as localhost, and no move overrules that.
func (s *Server) keepsPagesFlags(v *Service) bool {
	_, known := s.boundPages()
	return s.HasAccounts() && !known && v.Replaces == nil
}

// mustBind reports whether the server's flags have the pages elsewhere.
func (s *Server) mustBind(p Port) bool {
	bound, known := s.boundPages()
	isSame := bound == p.At && !p.Everywhere || bound.Addr().IsUnspecified() && p.Everywhere && bound.Port() == p.At.Port()
	return !known || !isSame
}

// isTaken counts Larchway's other programs too, such as a shop's own service.
func (s *Server) isTaken(a *authority.Authority, p Port) bool {
	clashes := func(other netip.AddrPort) bool {
		return other.Port() == p.At.Port() && (p.Everywhere || other.Addr().IsUnspecified() || other.Addr() == p.At.Addr())
	}
	if s.facts.has("port", strconv.Itoa(int(p.At.Port()))) {
		return true
	}
	own, hasFlags := s.boundPages()
	if !hasFlags && s.record.Service != nil { // it may outlive its file
		own = s.record.Service.bound()
	}
	for _, socket := range s.ownSockets() {
		if clashes(socket) && socket.Port() != own.Port() {
			return true
		}
	}
	for _, n := range s.record.nodes(a) {
		for port := n.Addr.Port(); isInService(n) && n.Addr.Port() <= port && port <= lastPort(n); port++ {
			if clashes(netip.AddrPortFrom(n.Addr.Addr(), port)) {
				return true
			}
		}
	}
	return false
}

func lastPort(n *authority.Node) uint16 {
	if n.Role == fleet.RoleExit {
		return fleet.DirectoryAddr(n.Addr).Port()
	}
	return n.Addr.Port()
}

// ownSockets returns where Larchway's programs listen on the server.
func (s *Server) ownSockets() (sockets []netip.AddrPort) {
	for _, text := range s.facts["own-socket"] {
		if at, err := netip.ParseAddrPort(strings.Replace(text, "*", "[::]", 1)); err == nil {
			sockets = append(sockets, at)
		}
	}
	return sockets
}

// StillServes reports whether the links that name an earlier host on the same server go on working.
func (v *Service) StillServes(earlier fleet.Mirror) bool {
	needsIssuer := earlier.Pin == carrier.Pin{}
	return earlier.Addr.Port() == v.At.Port() && (!needsIssuer || nameOf(earlier) == v.ACME)
}

// FinishMove has links name the service's pages, unless their host has changed since the move was planned.
func (v *Service) FinishMove(a *authority.Authority) error {
	p := a.Pages()
	if v.Replaces != nil && *v.Replaces == p.Host {
		p.Host, p.Withheld = v.Host, ""
		if v.Withheld {
			p.Withheld = v.Host.URL
		}
	}
	return a.SetPages(p)
}

// SettleService notes that the record's service has been put into effect.
func (s *Server) SettleService(a *authority.Authority, dir string) error {
	s.record.Service.Replaces = nil
	return s.saveRecord(a, dir)
}
