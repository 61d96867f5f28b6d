package endpoint

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover"
)

// A sighting is what someone on the path sees of a TCP connection.
type sighting struct {
	synOptions string // with the segment size
	answerSize int    // the segment size that the server's answer leads to
	hello      []string
	end        error // of the client's half; nil for a FIN
}

// watchTCP passes one connection on to a server, and reports it when the client has ended it.
func watchTCP(t *testing.T, server netip.AddrPort) (netip.AddrPort, chan sighting) {
	ln, _, err := bind(nil, loopback, loopback.Addr(), false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	_ = testkit.Must(ln.SyscallConn()).Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SAVE_SYN, 1) })
	seen := make(chan sighting, 1)
	go func() {
		front, err := ln.AcceptTCP()
		if err != nil {
			return
		}
		defer front.Close()
		back := testkit.Must(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(server)))
		defer back.Close()
		s := sighting{synOptions: savedSYN(front)}
		_ = testkit.Must(back.SyscallConn()).Control(func(fd uintptr) {
			s.answerSize, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		})
		go func() { _, _ = io.Copy(struct{ io.Writer }{front}, struct{ io.Reader }{back}) }()
		var sent strings.Builder
		_, s.end = io.Copy(io.MultiWriter(&sent, back), struct{ io.Reader }{front})
		s.hello = describeHello([]byte(sent.String()))
		seen <- s
	}()
	return ln.Addr().(*net.TCPAddr).AddrPort(), seen
}

// savedSYN returns a SYN's window and options, without the timestamp's value.
func savedSYN(c *net.TCPConn) string {
	syn, size := make([]byte, 256), uint32(256)
	_ = testkit.Must(c.SyscallConn()).Control(func(fd uintptr) {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_SAVED_SYN, uintptr(unsafe.Pointer(&syn[0])), uintptr(unsafe.Pointer(&size)), 0)
	})
	tcp := syn[20:size]
	text := fmt.Sprint("window ", binary.BigEndian.Uint16(tcp[14:]))
	for options := tcp[20:]; len(options) > 0; {
		n := 1
		if options[0] > 1 {
			n = int(options[1])
		}
		if options[0] == 8 {
			text += " timestamp"
		} else {
			text += fmt.Sprintf(" %x", options[:n])
		}
		options = options[n:]
	}
	return text
}

// describeHello lists a hello's suites and extensions, without what a browser draws at random.
func describeHello(stream []byte) []string {
	const keyShare, encryptedHello = 51, 0xfe0d
	ungrease := func(b []byte) string {
		b = slices.Clone(b)
		for i := 1; i < len(b); i++ {
			if b[i] == b[i-1] && b[i]&15 == 10 {
				b[i-1], b[i] = 10, 10
				i++
			}
		}
		return fmt.Sprintf("%x", b)
	}
	var id, suites, compression, extensions cryptobyte.String
	s := cryptobyte.String(stream)
	if !s.Skip(5+4+2+32) || !s.ReadUint8LengthPrefixed(&id) || !s.ReadUint16LengthPrefixed(&suites) ||
		!s.ReadUint8LengthPrefixed(&compression) || !s.ReadUint16LengthPrefixed(&extensions) {
		return nil
	}
	lines := []string{fmt.Sprintf("record %x, id of %d, suites %s", stream[:3], len(id), ungrease(suites))}
	for {
		var kind []byte
		var body cryptobyte.String
		if !extensions.ReadBytes(&kind, 2) || !extensions.ReadUint16LengthPrefixed(&body) {
			slices.Sort(lines)
			return lines
		}
		switch binary.BigEndian.Uint16(kind) {
		case keyShare:
			body = body[:11] // its length, and its first groups
		case encryptedHello:
			body = body[:3]
		}
		lines = append(lines, ungrease(kind)+" "+ungrease(body))
	}
}

func TestATLSCarrierLooksLikeChromiumsWebSocket(t *testing.T) {
	chromium, dir := program(t, "chromium"), t.TempDir()
	w := startTwins(t, cover.Config{})
	page := filepath.Join(dir, "page.html")
	script := `<script>new WebSocket("wss://site.example/"); for (const end = Date.now() + 1500; Date.now() < end;);</script>`
	if err := os.WriteFile(page, []byte(script), 0o600); err != nil {
		t.Fatal(err)
	}
	addr, seen := watchTCP(t, w.plain)
	browse(chromium, addr, "file://"+page)
	want := testkit.Receive(t, seen)

	addr, seen = watchTCP(t, w.relay.Addr())
	to := target(addr, carrier.TLS)
	to.ServerName = "site.example"
	c := dial(t, to, carrier.Options{})
	c.echo(t, "text")
	c.Close()
	got := testkit.Receive(t, seen)

	if got.synOptions != want.synOptions || got.answerSize != want.answerSize {
		t.Errorf("the SYN has %q and is answered with %d; Chromium's has %q and %d", got.synOptions, got.answerSize, want.synOptions, want.answerSize)
	}
	if got.end != nil {
		t.Errorf("the carrier ended with %v", got.end)
	}
	if version := output(chromium, "--version"); !strings.Contains(version, " 156.") {
		t.Skipf("the hello is Chromium 156's, and this is %s", version)
	}
	if !slices.Equal(got.hello, want.hello) || len(want.hello) < 10 {
		t.Errorf("the hello is\n%s\nand Chromium's\n%s", strings.Join(got.hello, "\n"), strings.Join(want.hello, "\n"))
	}
}

func TestAQUICCarriersDatagramsAreAsLongAsTheSites(t *testing.T) {
	chromium, dir := program(t, "chromium"), t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "index.html"), []byte(strings.Repeat("text ", 20e3)), 0o600); err != nil {
		t.Fatal(err)
	}
	relay := startRelay(t, func(c *Config) { c.Site.Dir = dir })
	// longest leaves out the handshake's packets, which have the first bit set.
	longest := func(p *path) (n int) {
		p.with(func() {
			for _, packet := range p.down {
				if packet[0]&0x80 == 0 {
					n = max(n, len(packet))
				}
			}
		})
		return n
	}
	site, tunnel := newPath(t, relay.Addr(), 0, nil), newPath(t, relay.Addr(), 0, nil)
	browse(chromium, site.target().Addr, "--origin-to-force-quic-on=*", "https://site.example/")
	dial(t, tunnel.target(), carrier.Options{}).echo(t, strings.Repeat("x", carrier.MaxPayload))
	if longest(tunnel) != longest(site) {
		t.Errorf("a carrier's have %d bytes, and the site's %d", longest(tunnel), longest(site))
	}
}
