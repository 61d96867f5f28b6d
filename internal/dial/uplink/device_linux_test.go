package uplink

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"

	"larchway.example/larchway/internal/base/testkit"
)

func TestDefaultDevicesGoByMetric(t *testing.T) {
	const table = `Iface	Destination	Gateway 	Flags	RefCnt	Use	Metric	Mask		MTU	Window	IRTT
wwan0	00000000	410200C0	0003	0	0	700	00000000	0	0	0
wlan0	000200C0	00000000	0001	0	0	600	C0FFFFFF	0	0	0
wlan0	00000000	010200C0	0003	0	0	600	00000000	0	0	0
*	00000000	00000000	0201	0	0	900	00000000	0	0	0
`
	if got := defaultDevices(table); !slices.Equal(got, []string{"wlan0", "wwan0"}) {
		t.Error(got)
	}
}

func TestALongTableOfRoutesIsNotReadToItsEnd(t *testing.T) {
	table := strings.NewReader(`Iface	Destination	Gateway 	Flags	RefCnt	Use	Metric	Mask		MTU	Window	IRTT
tun0	00000000	00000000	0001	0	0	0	00000080	0	0	0
wlan0	00000000	010200C0	0003	0	0	600	00000000	0	0	0
wwan0	00000000	410200C0	0003	0	0	700	00000000	0	0	0
` + strings.Repeat("wlan0	000200C0	00000000	0001	0	0	600	C0FFFFFF	0	0	0\n", 100_000))
	if got := defaultDevices(firstRoutes(table)); !slices.Equal(got, []string{"wlan0", "wwan0"}) {
		t.Error(got)
	}
	if read := int(table.Size()) - table.Len(); read > 64<<10 {
		t.Errorf("%d bytes were read", read)
	}
}

func TestOnlyALinkOverAnotherUplinkIsATunnel(t *testing.T) {
	const (
		plain = "eth0	000200C0	00000000	0001	0	0	0	00FFFFFF	0	0	0\nppp0	016433C6	00000000	0005	0	0	0	FFFFFFFF	0	0	0\n"
		vpn   = plain + "eth0	057100CB	010200C0	0007	0	0	0	FFFFFFFF	0	0	0\n"
	)
	for name, c := range map[string]struct {
		kind, encapsulation, routes string
		tunnel                      bool
	}{
		"Ethernet":       {"device", "ether", vpn, false},
		"PPPoE":          {"ppp", "ppp", plain, false},
		"a USB modem":    {"device", "none", plain, false},
		"a phone's":      {"rmnet", "unknown519", plain, false},
		"L2TP":           {"ppp", "ppp", vpn, true},
		"WireGuard":      {"wireguard", "none", plain, true},
		"OpenVPN":        {"tuntap", "none", plain, true},
		"a TAP device":   {"tuntap", "ether", plain, true},
		"a tunnel of IP": {"ipip", "ipip", plain, true},
	} {
		link := &netlink.GenericLink{LinkType: c.kind, LinkAttrs: netlink.LinkAttrs{EncapType: c.encapsulation}}
		if got := isTunnel(link, func() bool { return listsHostRoute(strings.NewReader(c.routes), []string{"eth0"}) }); got != c.tunnel {
			t.Errorf("%s: a tunnel is %t", name, got)
		}
	}
}

var routedHost = netip.MustParseAddrPort("203.0.113.53:53")

func TestADSLLineIsNoTunnelThoughAnotherUplinkRoutesToItsNameServer(t *testing.T) {
	expectDSLLine(t, routedHost)
}

func expectDSLLine(t *testing.T, nameServers ...netip.AddrPort) {
	line := pppLink(0)
	route := fmt.Sprintf("eth0	%08X	010200C0	0007	0	0	101	FFFFFFFF	0	0	0\n", binary.NativeEndian.Uint32(routedHost.Addr().AsSlice()))
	if isTunnel(line, func() bool { return listsHostRoute(strings.NewReader(route), []string{"eth0"}, nameServers...) }) {
		t.Error("the line is taken for a VPN")
	}
}

// havePPP gives the machine so many PPP links, and a PPPoE session with each peer.
func havePPP(t *testing.T, links int, peers ...int) {
	oldTable, oldList := pppoeTable, listLinks
	t.Cleanup(func() { pppoeTable, listLinks = oldTable, oldList })
	table := []byte("Id       Address              Device\n")
	for i, peer := range peers {
		table = fmt.Appendf(table, "%08X 02:00:00:00:00:%02x     eth1\n", i+1, peer)
	}
	pppoeTable = t.TempDir() + "/pppoe"
	testkit.Check(t, os.WriteFile(pppoeTable, table, 0o600))
	listLinks = func() (all []netlink.Link, _ error) {
		for unit := range links {
			all = append(all, pppLink(unit))
		}
		return append(all, new(netlink.Device)), nil
	}
	oldPIDs, oldLocks, oldUser := pidFolders, lockFolders, pppdUser
	t.Cleanup(func() { pidFolders, lockFolders, pppdUser = oldPIDs, oldLocks, oldUser })
	pidFolders, lockFolders, pppdUser = []string{t.TempDir(), t.TempDir()}, []string{t.TempDir()}, uint32(os.Geteuid())
}

func pppLink(unit int) netlink.Link {
	return &netlink.GenericLink{LinkType: "ppp", LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprint("ppp", unit), EncapType: "ppp"}}
}

// runPPPD writes the files that pppd does when it runs a link over a port, and returns the lock.
func runPPPD(t *testing.T, unit, pid int, port string) (lock string) {
	lock = lockFolders[0] + "/LCK.." + port
	testkit.Check(t, os.WriteFile(fmt.Sprintf("%s/ppp%d.pid", pidFolders[0], unit), fmt.Appendln(nil, pid), 0o600))
	testkit.Check(t, os.WriteFile(lock, fmt.Appendf(nil, "%10d\n", pid), 0o600))
	return lock
}

func TestADSLLineIsNoTunnelThoughAnotherUplinkRoutesToSomeHost(t *testing.T) {
	havePPP(t, 1, 1)
	expectDSLLine(t)
	havePPP(t, 2, 1, 2)
	expectDSLLine(t)
}

func TestADSLLineVouchesForNoVPNBesideIt(t *testing.T) {
	for _, peers := range [][]int{nil, {1}, {1, 1}} {
		if havePPP(t, 2, peers...); isAllPPPoE() {
			t.Errorf("sessions with %v account for two links", peers)
		}
	}
}

func TestAModemsPPPLinkIsNoTunnelThoughAnotherUplinkRoutesToSomeHost(t *testing.T) {
	havePPP(t, 1)
	runPPPD(t, 0, os.Getpid(), "ttyUSB0")
	expectDSLLine(t)
}

func TestADSLLineIsNoTunnelBesideAModem(t *testing.T) {
	havePPP(t, 2, 1)
	runPPPD(t, 1, os.Getpid(), "ttyACM0")
	expectDSLLine(t)
}

func TestAVPNIsNotTakenForAModem(t *testing.T) {
	self := os.Getpid()
	for name, arrange := range map[string]func(*testing.T){
		"it uses a pseudo-terminal": func(t *testing.T) { runPPPD(t, 0, self, "pts_3") },
		"or an old kind of one":     func(t *testing.T) { runPPPD(t, 0, self, "ttyp0") },
		"a modem is beside it": func(t *testing.T) {
			runPPPD(t, 0, self, "pts_3")
			runPPPD(t, 1, os.Getppid(), "ttyUSB0")
		},
		"a modem's pppd was killed": func(t *testing.T) { runPPPD(t, 0, 1<<30, "ttyUSB0") },
		"another pppd has its name too": func(t *testing.T) {
			runPPPD(t, 0, self, "ttyUSB0")
			testkit.Check(t, os.WriteFile(pidFolders[1]+"/ppp0.pid", fmt.Appendln(nil, os.Getppid()), 0o600))
		},
		"another user made the files": func(t *testing.T) {
			runPPPD(t, 0, self, "ttyUSB0")
			pppdUser++
		},
		"the lock is a symbolic link": func(t *testing.T) {
			testkit.Check(t, os.Symlink(runPPPD(t, 0, self, "pts_3"), lockFolders[0]+"/LCK..ttyS0"))
		},
		"or a hard one": func(t *testing.T) {
			testkit.Check(t, os.Link(runPPPD(t, 0, self, "pts_3"), lockFolders[0]+"/LCK..ttyS0"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			havePPP(t, 2)
			if arrange(t); !isTunnel(pppLink(0), func() bool { return true }) {
				t.Error("it is taken for a line")
			}
		})
	}
}

func TestAPPPLineOfUnknownKindIsNoTunnelThoughAnotherUplinkRoutesToSomeHost(t *testing.T) {
	testkit.KnownIssue(t, `taken for a VPN`, "a dead PPP uplink that is not surely PPPoE or a modem's is not left if another uplink has a route to a single host that is no name server, since it may then be a VPN")
	havePPP(t, 1)
	expectDSLLine(t)
}

func TestTheServersBehindAForwarderAreNameServers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	defer func(was []string) { upstreamFiles = was }(upstreamFiles)
	upstreamFiles = []string{t.TempDir() + "/resolv.conf.auto"}
	testkit.Check(t, os.WriteFile(upstreamFiles[0], fmt.Appendln(nil, "nameserver", routedHost.Addr()), 0o600))
	if got := nameServers(); !slices.Contains(got, routedHost) {
		t.Error(got)
	}
}
