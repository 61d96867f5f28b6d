package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/domestic"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// fleetWithHop has an ordinary relay, an inner one, two gates, and a hop that has not started.
func fleetWithHop(t *testing.T, flags ...string) *testbed.Bed {
	t.Parallel()
	bed := bedtest.Fleet(t, "clean", testbed.Config{NetworkConfig: testbed.NetworkConfig{Seed: 1, Relays: 4, Phones: true}, Gates: 2, HopUDP: true})
	must(bed.DefineHop(t.Context(), flags...))
	return bed
}

// serveBothKinds starts the hop, and has a user without UDP and one with it use the hop.
func serveBothKinds(t *testing.T, bed *testbed.Bed) {
	testkit.Check(t, bed.Hop.Start())
	testkit.Check(t, bed.Hop.Ready(t.Context()))
	serveKind(t, bed, "tls")
	serveKind(t, bed, "quic")
}

// serveKind has a new user get a carrier of one kind through the hop.
func serveKind(t *testing.T, bed *testbed.Bed, kind string) {
	client := must(bed.AddHopUser(t.Context(), kind == "quic"))
	o := outing{t, bed, client, client.User()}
	o.works(time.Minute)
	testkit.Eventually(t, "a "+kind+" carrier", func() bool {
		_ = o.user.Fetch(t.Context()) // an idle client opens no more
		return slices.ContainsFunc(strings.Split(string(must(client.EventLines())), "\n"), func(line string) bool {
			return strings.Contains(line, "carrier_up") && strings.Contains(line, `"`+kind+`"`)
		})
	})
}

// spellings returns the ways in which a program would hold an IPv4 address. Each is too long to occur by chance.
func spellings(addr netip.AddrPort) [][]byte {
	mapped := addr.Addr().As16()
	inNetip := slices.Clone(mapped[8:])
	slices.Reverse(inNetip)
	return [][]byte{[]byte(addr.Addr().String()), binary.BigEndian.AppendUint16(addr.Addr().AsSlice(), addr.Port()), mapped[8:], inNetip}
}

func holds(content []byte, addr netip.AddrPort) bool {
	return slices.ContainsFunc(spellings(addr), func(s []byte) bool { return bytes.Contains(content, s) })
}

// memoryOf returns all that one of the lab's processes can have written.
func memoryOf(t *testing.T, pid int) (memory []byte) {
	file, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		t.Skipf("needs to read its own child's memory: %v", err)
	}
	defer file.Close()
	for line := range strings.Lines(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))))) {
		var from, to int64
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &access); err == nil && strings.HasPrefix(access, "rw") {
			region := make([]byte, to-from)
			n, _ := file.ReadAt(region, from) // it may have been unmapped since
			memory = append(memory, region[:n]...)
		}
	}
	return memory
}

// diskOf returns a client's files, and its link as that decodes.
func diskOf(c *testbed.Client) (disk []byte) {
	for _, root := range []string{c.StateDir, c.EventsFile, c.Process.Log} {
		_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // a folder has none
			disk = append(disk, content...)
			return nil
		})
	}
	invite := must(fleet.ParseInvite(string(must(os.ReadFile(c.File)))))
	return fmt.Append(disk, invite.Relays, invite.Mirrors, invite.Cells)
}

func TestASeizedHopKnowsOnlyItsGates(t *testing.T) {
	bed := fleetWithHop(t)
	serveBothKinds(t, bed)
	memory := memoryOf(t, bed.Hop.Process.PID)
	for _, user := range bed.HopUsers {
		user.Kill() // so that the hop has resets to tell of
	}
	testkit.Check(t, bed.Hop.Stop(t.Context()))
	disk := diskOf(bed.Hop)
	bed.Box.Close()
	testkit.Check(t, bed.Close())
	flows := must(os.ReadFile(filepath.Join(bed.Dir, testbed.MiddleboxLog)))

	for place, content := range map[string][]byte{"memory": memory, "disk": disk, "packets": flows} {
		if !slices.ContainsFunc(bed.Gates(), func(gate *testbed.Node) bool { return holds(content, gate.Addr) }) {
			t.Errorf("the search finds no gate in the hop's %s, so it shows nothing", place)
		}
		for _, n := range slices.Concat(bed.Exits, bed.Relays) {
			if !slices.Contains(bed.Gates(), n) && holds(content, n.Addr) {
				t.Errorf("the address of %s is in the hop's %s", n.Name, place)
			}
		}
	}
	for _, user := range bed.HopUsers {
		if holds(disk, netip.AddrPortFrom(user.Host.Addr, 0)) {
			t.Errorf("the hop has stored the address of %s", user.Name)
		}
	}
}

func TestAHopsAccountReachesNothingButItsInnerRelay(t *testing.T) {
	bed := fleetWithHop(t)
	client := must(bed.DefineClient(t.Context()))
	personsLink := client.File + ".own"
	testkit.Check(t, os.Rename(client.File, personsLink))
	testkit.Check(t, os.WriteFile(client.File, must(os.ReadFile(bed.Hop.File)), 0o600))
	testkit.Check(t, client.Start())
	testkit.Check(t, client.Ready(t.Context()))
	o := outing{t, bed, client, client.User()}

	// Both the relay and the origin would answer a TLS hello, or end the stream cleanly.
	greet := func(to string) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		conn, err := o.user.Dial(ctx, "tcp", to)
		if err != nil {
			return err
		}
		defer conn.Close()
		return tls.Client(conn, &tls.Config{InsecureSkipVerify: true}).HandshakeContext(ctx)
	}
	o.check(greet(fleet.InnerHost + ":8443"))
	for _, to := range []string{fleet.InnerHost + ":444", bed.Inner().Addr.String()} {
		if greet(to) == nil {
			t.Errorf("the hop's account reached %s", to)
		}
	}
	if o.user.Fetch(t.Context()) == nil {
		t.Error("the hop's account reached a site")
	}
	_, datagrams := o.associate()
	toSite := dest.FromAddrPort(o.echoUDP(bed.OriginHost.Addr)).Append([]byte{0, 0, 0})
	if _, err := ask(datagrams, append(toSite, "hello"...), 2); err == nil {
		t.Error("the hop's account reached a site by UDP")
	}

	testkit.Check(t, bed.Hop.Start())
	testkit.Check(t, bed.Hop.Ready(t.Context()))
	for _, command := range [][]string{{"hop", "--port", "9443", "--state", t.TempDir()}, {"relink", "--state", bed.Hop.StateDir}} {
		_, err := bed.Hop.Host.Output(t.Context(), bed.Hop.Binary, append(command, strings.TrimSpace(string(must(os.ReadFile(personsLink)))))...)
		if err == nil || !strings.Contains(err.Error(), "not a hop's") || !strings.Contains(err.Error(), `"larchway user add --pool hop:NAME"`) {
			t.Errorf("%s with a person's link: %v", command[0], err)
		}
	}
}

// sentOn returns how many bytes a node's host has sent on an interface.
func sentOn(n *testbed.Node, device string) int { return counterOf(n, device, 8) }

func receivedOn(n *testbed.Node, device string) int { return counterOf(n, device, 0) }

func counterOf(n *testbed.Node, device string, column int) int {
	_, counters, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/net/dev", n.Process.PID)))), device+":")
	return must(strconv.Atoi(strings.Fields(counters)[column]))
}

// routeBySource has the kernel's own packets from an interface's address leave by that interface.
func routeBySource(t *testing.T, h *testbed.Host, device string, addr netip.Addr) {
	route := must(h.Output(t.Context(), "ip", "route", "show", "default", "dev", device))
	testkit.Check(t, h.Namespace().IP("route add %s dev %s table 100\nrule add from %s lookup 100", strings.TrimSpace(string(route)), device, addr))
}

func TestAHopDoesNotStartWhereItsKernelWouldAnswerGatesByTheOtherLine(t *testing.T) {
	bed := fleetWithHop(t)
	must(bed.AddUplink(bed.Hop.Host, ""))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	link := strings.TrimSpace(string(must(os.ReadFile(bed.Hop.File))))
	_, err := bed.Hop.Host.Output(ctx, bed.Hop.Binary, "hop", link, "--port", "9443", "--state", t.TempDir(), "--leave-by", testbed.SecondDevice)
	if err == nil || !strings.Contains(err.Error(), "by another interface") {
		t.Errorf("it ended with: %v", err)
	}
}

func TestAHopDialsNoGateWhileALaterRouteWouldGiveItAway(t *testing.T) {
	bed := fleetWithHop(t, "--leave-by", testbed.SecondDevice)
	routeBySource(t, bed.Hop.Host, testbed.SecondDevice, must(bed.AddUplink(bed.Hop.Host, "")))
	testkit.Check(t, bed.Hop.Start())
	testkit.Check(t, bed.Hop.Ready(t.Context()))
	testkit.Check(t, bed.Hop.Host.Namespace().IP("rule del lookup 100"))
	testkit.Eventually(t, "a warning", func() bool {
		status, _ := bed.Hop.Host.Output(t.Context(), bed.Hop.Binary, "status", "--state", bed.Hop.StateDir)
		return strings.Contains(string(status), "dials no gate")
	})
}

func TestAHopFollowsItsUsersLineToANewInterface(t *testing.T) {
	for kind, socketsToAPort := range map[string]int{"tls": 1, "quic": 2} {
		t.Run(kind, func(t *testing.T) {
			bed := fleetWithHop(t, "--users-on", testbed.DomesticDevice, fmt.Sprint("--udp=", kind == "quic"))
			testkit.Check(t, bed.Hop.Start())
			testkit.Check(t, bed.Hop.Ready(t.Context()))
			testkit.Check(t, bed.Hop.Host.Namespace().IP("link del %[1]s\nlink add %[1]s type bridge\naddress add %[2]s/16 dev %[1]s\nlink set %[1]s up",
				testbed.DomesticDevice, bed.Hop.Addr.Addr()))
			testkit.Eventually(t, "the ports on the new interface", func() bool {
				sockets := must(bed.Hop.Host.Output(t.Context(), "ss", "-Hltun"))
				return strings.Count(string(sockets), "%"+testbed.DomesticDevice) == socketsToAPort*len(testbed.HopAddrs)
			})
			serveKind(t, bed, kind)
		})
	}
}

func TestAHopTakesUsersOnOneUplinkAndLeavesByAnother(t *testing.T) {
	for leaveBy, unused := range map[string]string{"eth0": testbed.SecondDevice, testbed.SecondDevice: "eth0"} {
		t.Run(leaveBy, func(t *testing.T) {
			bed := fleetWithHop(t, "--users-on", testbed.DomesticDevice, "--leave-by", leaveBy)
			second := must(bed.AddUplink(bed.Hop.Host, ""))
			if leaveBy == testbed.SecondDevice {
				routeBySource(t, bed.Hop.Host, leaveBy, second)
			}
			// Users are then somewhere on the internet, and the machine would rather answer them by eth0.
			testkit.Check(t, bed.Hop.Host.Namespace().IP("route flush dev %[1]s\nroute add default dev %[1]s metric 500", testbed.DomesticDevice))
			serveBothKinds(t, bed)
			testkit.Check(t, bed.Hop.Host.Namespace().IP("link set %s down", leaveBy))
			bed.HopUsers[0].User().Run(t.Context(), load.Mix{Calls: 1}, 4*time.Second, 1)
			const announcements = 2000 // that the kernel makes on any new link
			if sent := sentOn(bed.Hop.Node, unused); sent > announcements {
				t.Errorf("the hop sent %d bytes by %s", sent, unused)
			}
		})
	}
}

func TestUsersOutlastTheBlockingOfAHopsGates(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bedtest.NeedNamespaces(t)
	if testkit.RanApart(t) {
		return
	}
	testbed.RankFirst() // or other tests' crowded networks, which rank above it, would starve it
	c := domestic.Config{Users: 1, For: 30 * time.Second, Block: true}
	c.Binary, c.Seed, c.Policy = bedtest.Binary(t), 1, must(middlebox.Parse("lossy"))
	result := must(domestic.Run(t.Context(), c))
	testkit.Check(t, result.Err())
	t.Logf("the longest fetch took %v", result.Waits[load.Fetch].Max)
	switch stall := time.Duration(result.Download.LongestStall); {
	case stall > load.DefaultTimeout:
		t.Errorf("the download stalled for %v", stall)
	case stall > 3*time.Second:
		testkit.KnownFailure(t, "a hop can take over 3 s to replace blocked gates", fmt.Sprint("a stall of ", stall))
	}
}
