package api

import (
	"net/http"
	"net/netip"
	"net/url"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// AddressOf returns an account's short address. In a network that has named no host for its pages, that is
// at the host which the request came to, as in Marzban. Off loopback, either the service or a proxy ends TLS there.
func AddressOf(request *http.Request, r *authority.Registrar, account fleet.Account) string {
	if address := r.Address(account); address != "" {
		return address
	}
	base := url.URL{Scheme: "https", Host: request.Host, Path: "/sub/"}
	ip, _ := netip.ParseAddr(base.Hostname()) // zero for a name
	if request.TLS == nil && (ip.IsLoopback() || base.Hostname() == "localhost") {
		base.Scheme = "http"
	}
	return fleet.Address{Base: base.String(), Ticket: r.Ticket(account)}.String()
}

// Offered returns a short address if users are to be given it, and otherwise "".
func Offered(r *authority.Registrar, address string) string {
	if r.Pages().IsWithheld() {
		return ""
	}
	return address
}
