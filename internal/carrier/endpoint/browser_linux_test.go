package endpoint

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover"
)

// A sighting is what someone on the path sees of a TCP connection.
type sighting struct {
	synOptions string   // with the segment size
	answerSize int      // the segment size that the server's answer leads to
	hello      []string // in its own order
	sent       []byte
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
		s.sent = []byte(sent.String())
		s.hello = describeHello(s.sent)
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
			return lines
		}
		switch binary.BigEndian.Uint16(kind) {
		case keyShare:
			body, _, _ = bytes.Cut(body, []byte{0x11, 0xec}) // its length, and any group before the post-quantum one
		case encryptedHello:
			body = body[:3]
		}
		lines = append(lines, ungrease(kind)+" "+ungrease(body))
	}
}

// recordsFromUpgrade returns the sizes of the sealed records, from the first that is longer than a Finished or an alert.
func recordsFromUpgrade(stream cryptobyte.String) (sizes []int) {
	var header []byte
	var body cryptobyte.String
	for stream.ReadBytes(&header, 3) && stream.ReadUint16LengthPrefixed(&body) {
		if header[0] == 23 && (len(body) > 100 || sizes != nil) {
			sizes = append(sizes, len(body))
		}
	}
	return sizes
}

// upgradeSize returns the first of those, or 0.
func upgradeSize(stream []byte) int { return append(recordsFromUpgrade(stream), 0)[0] }

// browserHome is not t.TempDir, since a killed browser's children may write to it a moment longer.
func browserHome(t *testing.T) string {
	home := testkit.Must(os.MkdirTemp("", "browser"))
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	return home
}

// awaitWebSocket runs a browser until its connection has been seen.
func awaitWebSocket(t *testing.T, browser *exec.Cmd, home string, seen <-chan sighting) (s sighting) {
	t.Helper()
	browser.Env, browser.SysProcAttr = append(os.Environ(), "HOME="+home, "TMPDIR="+home), &unix.SysProcAttr{Setpgid: true}
	browser.Stdout = io.Discard // a pipe, so that Wait waits for its children too
	browser.WaitDelay = patience
	testkit.Check(t, browser.Start())
	defer func() { _, _ = unix.Kill(-browser.Process.Pid, unix.SIGKILL), browser.Wait() }()
	select {
	case s = <-seen:
	case <-time.After(3 * time.Minute):
		t.Fatal("the browser opened no WebSocket")
	}
	return s
}

func TestATLSCarrierLooksLikeChromiumsRequest(t *testing.T) {
	testkit.Slow(t)
	compareWithChromium(t, `fetch("https://site.example/", {mode: "no-cors"})`, false)
}

func TestATLSCarrierThatFallsBackLooksLikeChromiumsWebSocket(t *testing.T) {
	testkit.Slow(t)
	compareWithChromium(t, `new WebSocket("wss://site.example/")`, true)
}

func compareWithChromium(t *testing.T, script string, afterRefusal bool) {
	chromium, dir := program(t, "chromium"), browserHome(t)
	w := startTwins(t, cover.Config{})
	page := filepath.Join(dir, "page.html")
	testkit.Check(t, os.WriteFile(page, []byte("<script>"+script+"</script>"), 0o600))
	server := w.plain
	if !afterRefusal { // it would keep a connection that works for over a minute
		notTLS := httptest.NewServer(http.NotFoundHandler())
		defer notTLS.Close()
		server = netip.MustParseAddrPort(notTLS.Listener.Addr().String())
	}
	addr, seen := watchTCP(t, server)
	want := awaitWebSocket(t, exec.Command(chromium, append(chromiumFlags(dir, addr), "file://"+page)...), dir, seen)

	teachOffer(t, afterRefusal)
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
	// Chromium's has no cookie. On a slow machine it may have closed before it asked.
	if ours, its := upgradeSize(got.sent), upgradeSize(want.sent); ours < its*3/4 || its > 0 && ours > 2*its {
		t.Errorf("the request has %d bytes, and Chromium's %d", ours, its)
	}
	slices.Sort(got.hello) // Chromium shuffles them
	slices.Sort(want.hello)
	compareHellos(t, got.hello, want.hello, output(chromium, "--version"), " 156.0.8078.159 ")
}

// compareHellos wants the very same hello from the build that was captured. Any other
// may differ in three extensions, so that only a hello which is well out of date fails.
func compareHellos(t *testing.T, got, want []string, version, captured string) {
	t.Helper()
	if slices.Equal(got, want) && len(want) >= 10 {
		return
	}
	t.Logf("the hello is\n%s\nand that of %s\n%s", strings.Join(got, "\n"), version, strings.Join(want, "\n"))
	lacking := slices.DeleteFunc(slices.Clone(want), func(line string) bool { return slices.Contains(got, line) })
	if strings.Contains(version, captured) || len(want) < 10 || len(lacking) > 3 {
		t.Fail()
	}
}

func TestFirefoxsHelloIsTheInstalledOnes(t *testing.T) {
	testkit.Slow(t)
	firefox, dir, relay := program(t, "firefox-esr"), browserHome(t), startRelay(t)
	addr, seen := watchTCP(t, relay.Addr())
	for name, text := range map[string]string{
		"page.html": fmt.Sprintf(`<script>new WebSocket("wss://site.example:%d/")</script>`, addr.Port()),
		"user.js": `user_pref("network.dns.localDomains", "site.example"); user_pref("network.manage-offline-status", false);
			user_pref("network.http.http2.websockets", false); user_pref("network.proxy.type", 1); user_pref("network.proxy.failover_direct", false);
			user_pref("network.proxy.socks", "file://` + dir + `/none"); user_pref("network.proxy.no_proxies_on", "site.example");`,
	} {
		testkit.Check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	want := awaitWebSocket(t, exec.Command(firefox, "--headless", "--no-remote", "--profile", dir, "file://"+filepath.Join(dir, "page.html")), dir, seen)

	version := output(firefox, "--version")
	for _, stored := range []carrier.Fingerprint{carrier.Firefox, carrier.Safari, carrier.IOS} {
		addr, seen = watchTCP(t, relay.Addr())
		to := target(addr, carrier.TLS)
		to.ServerName, to.Fingerprint = "site.example", stored
		dial(t, to, carrier.Options{}).Close()
		got := testkit.Receive(t, seen)
		compareHellos(t, got.hello, want.hello, version, " 153.9.0esr")
		if before, after, _ := bytes.Cut(got.sent, []byte{0, byte(tls.X25519), 0, 32}); !bytes.HasSuffix(before, after[:32]) {
			t.Error("its two shares have different X25519 keys")
		}
	}
}

func TestAQUICCarriersDatagramsAreAsLongAsTheSites(t *testing.T) {
	testkit.Slow(t)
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
