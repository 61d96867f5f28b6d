package testbed_test

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// A rawEnd is one end of a TCP connection whose segments the test writes itself.
type rawEnd struct {
	t           *testing.T
	conn        net.PacketConn
	own, remote netip.AddrPort
}

// rawPair shakes hands between the rig's subscriber and its server. The first byte of each has the number 1.
func rawPair(t *testing.T, profile string) (client, server rawEnd) {
	bedtest.Need(t, "nft")
	r := newRig(t, profile, testbed.TUN)
	open := func(h *testbed.Host, own, remote netip.AddrPort) rawEnd {
		// The kernel knows nothing of this connection, and would reset it.
		testkit.Check(t, h.Namespace().NFT("table ip quiet {\nchain out {\ntype filter hook output priority 0\ntcp flags rst drop\n}\n}"))
		conn := testkit.Must(h.ListenPacket("ip4:tcp", own.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		testkit.Check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		return rawEnd{t, conn, own, remote}
	}
	near := netip.AddrPortFrom(r.user.Addr, 40000)
	client, server = open(r.user, near, r.site.Public), open(r.site.Host, r.site.Public, near)
	client.send(header.TCPFlagSyn, 0, 0, "")
	server.receive()
	server.send(header.TCPFlagSyn|header.TCPFlagAck, 0, 1, "")
	client.receive()
	client.send(header.TCPFlagAck, 1, 1, "")
	server.receive()
	return client, server
}

func (e rawEnd) send(flags header.TCPFlags, seq, ack uint32, data string) {
	segment := header.TCP(append(make([]byte, header.TCPMinimumSize), data...))
	segment.Encode(&header.TCPFields{
		SrcPort: e.own.Port(), DstPort: e.remote.Port(), SeqNum: seq, AckNum: ack,
		DataOffset: header.TCPMinimumSize, Flags: flags, WindowSize: 10_000,
	})
	from, to := tcpip.AddrFrom4(e.own.Addr().As4()), tcpip.AddrFrom4(e.remote.Addr().As4())
	pseudo := header.PseudoHeaderChecksum(header.TCPProtocolNumber, from, to, uint16(len(segment)))
	segment.SetChecksum(^checksum.Checksum(segment, pseudo))
	testkit.Must(e.conn.WriteTo(segment, &net.IPAddr{IP: e.remote.Addr().AsSlice()}))
}

func (e rawEnd) receive() header.TCP {
	e.t.Helper()
	buf := make([]byte, 1500)
	n, _, err := e.conn.ReadFrom(buf)
	if err != nil {
		e.t.Fatal(err)
	}
	return buf[:n]
}

// payloadsUntil returns those that arrive before the last. The link keeps their order, so any other was dropped or held.
func (e rawEnd) payloadsUntil(last string) (seen []string) {
	for {
		payload := string(e.receive().Payload())
		if payload == last {
			return seen
		}
		seen = append(seen, payload)
	}
}

func TestAReassemblerHoldsSegmentsUntilTheHoleIsFilled(t *testing.T) {
	t.Parallel()
	for profile, want := range map[string][]string{
		"open":                     {"third", "secnd", "", "first"},
		"open,tcp-reassemble=true": {"", "first", "secnd", "third"},
	} {
		client, server := rawPair(t, profile)
		for from, to := range map[rawEnd]rawEnd{client: server, server: client} {
			from.send(header.TCPFlagAck, 11, 1, "third")
			from.send(header.TCPFlagAck, 6, 1, "secnd")
			from.send(header.TCPFlagAck, 16, 1, "") // a bare ACK waits for nothing
			from.send(header.TCPFlagAck, 1, 1, "first")
			from.send(header.TCPFlagAck, 16, 1, "end")
			if got := to.payloadsUntil("end"); !slices.Equal(got, want) {
				t.Errorf("on %s, %v got %q, want %q", profile, to.own, got, want)
			}
		}
	}
}

func TestChecksDropWrongNumbers(t *testing.T) {
	t.Parallel()
	for profile, want := range map[string][]string{
		"open":                     {"far ahead", "acks unsent", "acks a hole"},
		"open,tcp-check=conntrack": {"acks a hole"},
		"open,tcp-check=strict":    nil,
		"open,subscriber.198.19.0.1.tcp-check=conntrack":             {"acks a hole"},
		"open,subscriber.198.19.0.2.tcp-check=strict":                {"far ahead", "acks unsent", "acks a hole"},
		"open,tcp-check=strict,subscriber.198.19.0.1.tcp-check=none": {"far ahead", "acks unsent", "acks a hole"},
	} {
		client, server := rawPair(t, profile)
		client.send(header.TCPFlagAck, 1_000_000, 1, "far ahead")
		client.send(header.TCPFlagAck, 6, 1, "after a hole")
		got := server.payloadsUntil("after a hole")
		server.send(header.TCPFlagAck, 1, 500, "acks unsent")
		server.send(header.TCPFlagAck, 1, 18, "acks a hole")
		server.send(header.TCPFlagAck, 1, 1, "honest")
		got = append(got, client.payloadsUntil("honest")...)
		if !slices.Equal(got, want) {
			t.Errorf("on %s, %q passed, want %q", profile, got, want)
		}
	}
}

func TestAProxyEndsTCPAndKeepsTheSubscribersAddress(t *testing.T) {
	t.Parallel()
	bedtest.Need(t, "nft")
	r := newRig(t, "open,tcp-proxy=cubic", testbed.TUN)
	client, server := r.tcp(t)
	near, far := client.LocalAddr().(*net.TCPAddr), server.RemoteAddr().(*net.TCPAddr)
	if !near.IP.Equal(far.IP) {
		t.Errorf("the server sees %v, and not %v", far, near)
	}
	// The subscriber's link is dark, so only a proxy can acknowledge what the server sends.
	testkit.Must(r.Box.Fault("blackout"))
	testkit.Must(server.Write([]byte("hello")))
	testkit.Eventually(t, "the server's bytes are acknowledged", func() bool { return unacknowledged(t, server) == 0 })
	testkit.Must(r.Box.Fault("clear"))
	testkit.Must(io.ReadFull(client, make([]byte, 5)))

	testkit.Check(t, errors.Join(server.SetLinger(0), server.Close()))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the server's reset came as %v", err)
	}
	if flows := r.Box.Stats().Flows; flows != 1 {
		t.Errorf("the censor counted %d flows", flows)
	}
}

func unacknowledged(t *testing.T, c *net.TCPConn) (n int) {
	testkit.Check(t, testkit.Must(c.SyscallConn()).Control(func(fd uintptr) { n = testkit.Must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) }))
	return n
}

func TestOrdinaryTCPPassesEveryBoxUnderLoss(t *testing.T) {
	t.Parallel()
	bedtest.Need(t, "nft")
	for _, boxes := range []string{"tcp-proxy=bbr", "tcp-reassemble=true", "tcp-check=strict", "tcp-proxy=cubic,tcp-reassemble=true,tcp-check=strict"} {
		t.Run(boxes, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "open,rtt=4ms,loss=2%,reorder=2%,reorder-delay=2ms,"+boxes, testbed.TUN)
			client, server := r.tcp(t)
			sent := make([]byte, 200_000)
			rand.Read(sent)
			go func() {
				_, _ = io.Copy(server, server)
				_ = server.CloseWrite()
			}()
			go func() {
				_, _ = client.Write(sent)
				_ = client.CloseWrite()
			}()
			if echoed, err := io.ReadAll(client); err != nil || !bytes.Equal(echoed, sent) {
				t.Errorf("%d bytes of %d came back: %v", len(echoed), len(sent), err)
			}
		})
	}
}

func TestAPolicerForEachFlowLetsEachHaveItsBurst(t *testing.T) {
	t.Parallel()
	const flows, packets, size, burst = 3, 20, 1000, 5
	r := newRig(t, "open,flow-police-up=1k,police-burst=5000", testbed.TUN)
	_, server := r.udp(t)
	for flow := range flows {
		client := testkit.Must(r.user.Dial(t.Context(), "udp", r.site.Public.String()))
		defer client.Close()
		for range packets {
			testkit.Must(client.Write(binary.BigEndian.AppendUint16(make([]byte, size-middlebox.UDPOverhead-2), uint16(flow))))
		}
	}
	up := func() middlebox.Traffic { return r.Box.Stats().Traffic[middlebox.Up] }
	testkit.Eventually(t, "every packet is judged", func() bool { return up().Offered.Packets == flows*packets })
	var arrived [flows]int
	buf := make([]byte, size)
	for range up().Delivered.Packets {
		n := testkit.Must(server.Read(buf))
		arrived[binary.BigEndian.Uint16(buf[n-2:])]++
	}
	if arrived != [flows]int{burst, burst, burst} {
		t.Errorf("the flows got %v packets through, want %d each", arrived, burst)
	}
}

func TestTCPBoxesAreRefusedWithoutRealPackets(t *testing.T) {
	policy := testkit.Must(middlebox.Parse("clean,tcp-reassemble=true"))
	if _, err := testbed.NewNetwork(testbed.NetworkConfig{Policy: policy, Attachment: testbed.Sockets}); !errors.Is(err, middlebox.ErrNeedsPackets) {
		t.Errorf("got %v", err)
	}
}

func TestAPhoneIsAnOrdinaryUserWhoCannotChooseBBR(t *testing.T) {
	t.Parallel()
	bedtest.Need(t, "setpriv")
	if available, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_available_congestion_control"); !bytes.Contains(available, []byte("bbr")) {
		t.Skip("needs a kernel with BBR")
	}
	for phone, want := range map[bool]string{true: "65534 cubic", false: "0 bbr"} {
		n := bedtest.Network(t, "open", testbed.NetworkConfig{Relays: 1, Phones: phone})
		r := rig{n, testkit.Must(n.AddSubscriber()), n.Sites[0]}
		for _, when := range []string{"at first", "after a move"} {
			var id bytes.Buffer
			cmd := r.user.Command("id", "-u")
			cmd.Stdout = &id
			testkit.Check(t, r.user.Run(cmd))
			client, _ := r.tcp(t)
			if got := strings.TrimSpace(id.String()) + " " + askForBBR(t, client); got != want {
				t.Errorf("%s, the user and the algorithm are %s, want %s", when, got, want)
			}
			testkit.Check(t, n.Move(r.user))
		}
	}
}

// askForBBR returns the algorithm that the connection then has.
func askForBBR(t *testing.T, c *net.TCPConn) (algorithm string) {
	testkit.Check(t, testkit.Must(c.SyscallConn()).Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		algorithm = testkit.Must(unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION))
	}))
	return algorithm
}
