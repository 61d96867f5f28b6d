package phone

import (
	"net/netip"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/texts"
)

// A Request is one line from the app. It has one field set.
type Request struct {
	Facts *Facts `json:"facts,omitempty"`
	// Connect comes with the descriptor of a TUN device, which replaces any earlier one.
	Connect    bool `json:"connect,omitempty"`
	Disconnect bool `json:"disconnect,omitempty"`
	// Link is text that the user has given as an invite.
	Link *string `json:"link,omitempty"`
	// Exclude lists all the packages that are to stay outside the tunnel.
	Exclude *[]string `json:"exclude,omitempty"`
	// Domestic, PlainTCP and NoDNSAdvice set the user's switches.
	Domestic    *bool `json:"domestic,omitempty"`
	PlainTCP    *bool `json:"plain_tcp,omitempty"`
	NoDNSAdvice *bool `json:"no_dns_advice,omitempty"`
	// ShowDomestic asks for the list of domestic sites, in the Screen's DomesticFile.
	ShowDomestic bool `json:"show_domestic,omitempty"`
}

// Facts are what only the app can know. It sends them first, and again at each change.
type Facts struct {
	Language string `json:"language"`
	Visible  bool   `json:"visible"` // the user can see the screen
	Secret   []byte `json:"secret"`  // see system.System

	// Network names the one that carries the tunnel, and is empty if there is none.
	// Addresses are the phone's own there, and Resolvers are its name servers.
	Network   string   `json:"network"`
	Addresses []string `json:"addresses"`
	Resolvers []string `json:"resolvers"`
}

// A Screen is one line to the app: all that it shows, in the user's language, and the device that it is to make.
type Screen struct {
	Socket string       `json:"socket"` // the abstract name at which the core takes requests
	State  report.State `json:"state"`  // for tests; the app shows only words
	texts.Summary
	// Notice is the outcome of the user's last request.
	Notice string            `json:"notice,omitempty"`
	Labels map[string]string `json:"labels"`
	RTL    bool              `json:"rtl"`
	// Domestic, PlainTCP and NoDNSAdvice are the user's switches, and DomesticLine says what the first sends direct.
	Domestic     bool   `json:"domestic"`
	PlainTCP     bool   `json:"plain_tcp"`
	NoDNSAdvice  bool   `json:"no_dns_advice"`
	DomesticLine string `json:"domestic_line,omitempty"`
	// DomesticFiles counts how often the core has written DomesticFile, which is text for the user.
	DomesticFile  string `json:"domestic_file"`
	DomesticFiles int    `json:"domestic_files"`
	// Device is nil until there is a link.
	Device *Device `json:"device,omitempty"`
}

// A Device holds the arguments for Android's VpnService.Builder.
type Device struct {
	MTU       int            `json:"mtu"`
	Addresses []netip.Prefix `json:"addresses"`
	Routes    []netip.Prefix `json:"routes"`
	DNS       netip.Addr     `json:"dns"`
	Excluded  []string       `json:"excluded"`
}

// mtu is large because the stack's cost is mostly per packet. The packets never reach a wire.
const mtu = 9000

func newDevice(excluded []string) *Device {
	prefix := netip.MustParsePrefix
	return &Device{
		MTU:       mtu,
		Addresses: []netip.Prefix{prefix("10.253.83.1/30"), prefix("fd6c:6172:6368::1/126")},
		Routes:    []netip.Prefix{prefix("0.0.0.0/0"), prefix("::/0")},
		DNS:       netip.MustParseAddr("10.253.83.2"), // the core answers for any private address
		Excluded:  append([]string{}, excluded...),
	}
}

// labels are the keys of the fixed texts that the app shows.
var labels = []string{
	"connect", "disconnect", "link_label", "link_paste", "link_save", "translated_by_model",
	"android_replace", "android_apps", "android_always_on", "android_always_on_how",
	"android_down", "android_down_detail", "android_no_vpn",
	"domestic", "domestic_risk", "domestic_show", "plain_tcp", "plain_tcp_why", "no_dns_advice", "no_dns_advice_why",
}
