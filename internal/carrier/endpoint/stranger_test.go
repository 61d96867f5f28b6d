package endpoint

import (
	"bufio"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	quicgo "github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/cover"
)

// twins are a relay, and the same site on ordinary sockets with no tunnel.
type twins struct {
	relay *echoRelay
	plain netip.AddrPort
}

func startTwins(t *testing.T, config cover.Config) twins {
	config.Seed = seed
	for {
		tcp := testkit.Must(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(loopback)))
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err != nil {
			tcp.Close()
			continue
		}
		t.Cleanup(testkit.Must(testkit.Must(cover.Open(config)).Serve(tcp, &quicgo.Transport{Conn: udp}, nil)).Close)
		return twins{startRelay(t, func(c *Config) { c.Site = config }), tcp.Addr().(*net.TCPAddr).AddrPort()}
	}
}

// onePageSite returns a folder with an index.
func onePageSite(t *testing.T) string {
	return filepath.Dir(writeFile(t, "index.html", []byte("<title>A site</title>")))
}

// compare checks that a visit to either twin sees the same, and that it includes want.
func (w twins) compare(t *testing.T, want string, visit func(netip.AddrPort) string) {
	t.Helper()
	var plain, relay string
	var wg sync.WaitGroup
	wg.Go(func() { plain = visit(w.plain) })
	wg.Go(func() { relay = visit(w.relay.Addr()) })
	wg.Wait()
	if plain != relay || !strings.Contains(relay, want) {
		t.Errorf("want the same from both, with %q.\nThe plain site:\n%s\nThe relay:\n%s", want, plain, relay)
	}
}

// get describes the answer to one request, over HTTP/3 for quic and as a
// WebSocket upgrade for tls.
func get(addr netip.AddrPort, kind carrier.Kind, header http.Header) string {
	config := &tls.Config{InsecureSkipVerify: true}
	r := testkit.Must(http.NewRequest(http.MethodGet, "https://"+addr.String()+"/", nil))
	r.Host, r.Header = seed.Name(), header.Clone()
	client := http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: config}}
	if kind == carrier.QUIC {
		h3 := &http3.Transport{TLSClientConfig: config}
		defer h3.Close()
		client.Transport = h3
	} else {
		r.Header.Set("Connection", "Upgrade")
		r.Header.Set("Upgrade", "websocket")
		r.Header.Set("Sec-WebSocket-Version", "13")
		r.Header.Set("Sec-WebSocket-Key", base64.StdEncoding.EncodeToString(make([]byte, 16)))
	}
	response, err := client.Do(r)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		return response.Status
	}
	response.Header.Del("Date")
	body, err := io.ReadAll(response.Body)
	return fmt.Sprintf("%s %s %v %q %v %x", response.Proto, response.Status, response.Header, body, err, response.TLS.PeerCertificates[0].Raw)
}

func TestWrongSecretGetsTheSite(t *testing.T) {
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		w := startTwins(t, cover.Config{})
		good, _ := login.Header(target(w.plain, kind))
		name, value, _ := strings.Cut(good.Get("Cookie"), "=")
		for _, cookie := range []string{"", name + "=", name + "=" + value[:30], name + "=AAAA" + value, "other=" + value} {
			w.compare(t, "200 OK", func(addr netip.AddrPort) string { return get(addr, kind, http.Header{"Cookie": {cookie}}) })
		}
	})
}

func TestReplayedCookieGetsTheSite(t *testing.T) {
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		w := startTwins(t, cover.Config{})
		header, _ := login.Header(target(w.plain, kind))
		go get(w.relay.Addr(), kind, header) // over HTTP/3 it is never answered
		testkit.Receive(t, w.relay.accepted)
		w.compare(t, "200 OK", func(addr netip.AddrPort) string { return get(addr, kind, header) })
	})
}

// overTCP sends bytes and describes the answer by its TLS record types, or its text.
func overTCP(addr netip.AddrPort, data []byte) string {
	c := testkit.Must(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(addr)))
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(patience))
	_, _ = c.Write(data)
	_ = c.CloseWrite()
	answer, err := io.ReadAll(c)
	var records []byte
	for len(answer) >= 5 && answer[1] == 3 {
		records = append(records, answer[0])
		answer = answer[min(len(answer), 5+int(answer[3])<<8+int(answer[4])):]
	}
	return fmt.Sprintf("records %v text %q closed %v", records, answer, !errors.Is(err, os.ErrDeadlineExceeded))
}

// overUDP sends datagrams and then one of an unknown QUIC version. The server
// must answer that one, and does so in order, so earlier answers come before it.
func overUDP(addr netip.AddrPort, datagrams [][]byte) string {
	c := testkit.Must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr)))
	defer c.Close()
	const mark = "the last"
	last := append([]byte("\xc0\x1a\x2a\x3a\x4a\x08"+mark), make([]byte, 1200)...)
	_ = c.SetDeadline(time.Now().Add(patience))
	for _, d := range append(datagrams[:len(datagrams):len(datagrams)], last) {
		testkit.Must(c.Write(d))
	}
	var sizes []int
	for buf := make([]byte, 2048); ; {
		n, err := c.Read(buf)
		if err != nil || strings.Contains(string(buf[:n]), mark) {
			return fmt.Sprintf("answers %v, %v", sizes, err)
		}
		sizes = append(sizes, n)
	}
}

func TestRandomBytesGetTheSitesAnswer(t *testing.T) {
	w := startTwins(t, cover.Config{})
	random := rand.NewChaCha8([32]byte{})
	for _, start := range []string{"", "\x16\x03\x01\x00\x20", "GET / HTTP/1.1\r\n\r\n", "\x43", "\xc0\x00\x00\x00\x01\x00", "\xc0\xff\xff\xff\xff\x04"} {
		for _, size := range []int{1, 5, 50, 1200, 1400} {
			junk := append([]byte(start), make([]byte, size)...)
			testkit.Must(random.Read(junk[len(start):]))
			w.compare(t, "<nil>", func(addr netip.AddrPort) string { return overUDP(addr, [][]byte{junk}) })
			if size < 500 { // with more unread, a reset races the answer
				w.compare(t, "closed true", func(addr netip.AddrPort) string { return overTCP(addr, junk) })
			}
		}
	}
	dial(t, target(w.relay.Addr(), carrier.QUIC), carrier.Options{}).echo(t, "unharmed")
}

func TestReplayedTLSHandshakeGetsTheSitesAnswer(t *testing.T) {
	w := startTwins(t, cover.Config{})
	tap := testkit.Must(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(loopback)))
	defer tap.Close()
	recorded := make(chan string, 1)
	go func() {
		client, relay := testkit.Must(tap.Accept()), testkit.Must(net.Dial("tcp", w.relay.Addr().String()))
		defer client.Close()
		defer relay.Close()
		go func() { _, _ = io.Copy(client, relay) }()
		var sent strings.Builder
		_, _ = io.Copy(relay, io.TeeReader(client, &sent))
		recorded <- sent.String()
	}()
	dial(t, target(tap.Addr().(*net.TCPAddr).AddrPort(), carrier.TLS), carrier.Options{Lean: true}).Close()
	sent := testkit.Receive(t, recorded)
	hello := 5 + int(sent[3])<<8 + int(sent[4])
	// The hello, the change of cipher and the Finished, after which both hang up.
	w.compare(t, "records [22 20 23", func(addr netip.AddrPort) string { return overTCP(addr, []byte(sent[:hello+6+58])) })
}

func TestReplayedQUICFlowGetsTheSitesAnswer(t *testing.T) {
	w := startTwins(t, cover.Config{})
	// A slow client that heard the relay between the halves of its hello would send the
	// second to that connection's new ID, where no replay can follow.
	var long, short [][]byte
	whole := false // the relay has answered it with its own
	p := newPath(t, w.relay.Addr(), 0, func(up bool, d []byte) bool {
		if whole = whole || !up && len(d) >= 1200; up && !whole {
			long = append(long, d)
		}
		return !up && !whole
	})
	dial(t, p.target(), carrier.Options{}).echo(t, "once")
	p.with(func() {
		for _, d := range p.up {
			if d[0]&0x80 == 0 {
				short = append(short, d)
			}
		}
	})
	w.compare(t, "answers [], <nil>", func(addr netip.AddrPort) string { return overUDP(addr, short) })
	w.compare(t, "a server's hello", func(addr netip.AddrPort) string {
		c := testkit.Must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr)))
		defer c.Close()
		// Like any QUIC server, the relay ignores the hello of a connection
		// that it still remembers.
		for start, buf := time.Now(), make([]byte, 2048); time.Since(start) < patience; {
			for _, d := range long {
				testkit.Must(c.Write(d))
			}
			_ = c.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			if n, _ := c.Read(buf); n >= 1200 && buf[0]&0xf0 == 0xc0 {
				return "a server's hello"
			}
		}
		return "silence"
	})
	if len(w.relay.accepted) != 1 || w.relay.messages.Load() != 1 {
		t.Error("the replay reached the relay's handler")
	}
}

func program(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("needs %s", name)
	}
	return path
}

func output(path string, args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, path, args...).Output()
	return fmt.Sprintf("%s %v", out, err)
}

func TestCurlSeesOnlyTheSite(t *testing.T) {
	curl, w := program(t, "curl"), startTwins(t, cover.Config{Dir: onePageSite(t)})
	for want, args := range map[string][]string{
		"HTTP/2 200":   {"--http2", "https://site.example/"},
		"HTTP/1.1 200": {"--http1.1", "--tls-max", "1.2", "https://site.example/"},
		"HTTP/1.0 400": {"http://site.example:443/"},
		// Over HTTP/2 the answer can overtake a body. Go's server then resets the stream, as Caddy does, and curl drops the answer.
		"HTTP/2 404":   {"--http2", "--request", "POST", "https://site.example/admin"},
		"HTTP/1.1 404": {"--http1.1", "--data", "x", "https://site.example/admin"},
	} {
		w.compare(t, want, func(addr netip.AddrPort) (answer string) {
			out := output(curl, append([]string{"-sik", "--noproxy", "*", "--connect-to", "::" + addr.String()}, args...)...)
			for lines := bufio.NewScanner(strings.NewReader(out)); lines.Scan(); {
				if !strings.HasPrefix(strings.ToLower(lines.Text()), "date:") {
					answer += lines.Text() + "\n"
				}
			}
			return answer
		})
	}
}

// browse has Chromium show a page.
func browse(chromium string, addr netip.AddrPort, flagsAndPage ...string) string {
	// Not t.TempDir: the browser's children may write to it a moment longer.
	profile := testkit.Must(os.MkdirTemp("", "chromium"))
	defer os.RemoveAll(profile)
	return output(chromium, slices.Concat(chromiumFlags(profile, addr), []string{"--dump-dom"}, flagsAndPage)...)
}

// chromiumFlags put site.example at addr, and leave no other name known.
func chromiumFlags(profile string, addr netip.AddrPort) []string {
	key := sha256.Sum256(testkit.Must(x509.MarshalPKIXPublicKey(seed.Key().Public())))
	args := []string{
		"--headless", "--disable-gpu", "--no-first-run", "--no-proxy-server", "--user-data-dir=" + profile,
		"--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP site.example " + addr.String() + ", MAP * ~NOTFOUND",
		"--ignore-certificate-errors-spki-list=" + base64.StdEncoding.EncodeToString(key[:]),
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	return args
}

func TestChromiumSeesOnlyTheSite(t *testing.T) {
	testkit.Slow(t)
	chromium, dir := program(t, "chromium"), t.TempDir()
	page := `<script>document.title = "came by " + performance.getEntriesByType("navigation")[0].nextHopProtocol</script>`
	if err := os.WriteFile(filepath.Join(dir, "index.html"), []byte(page), 0o600); err != nil {
		t.Fatal(err)
	}
	w := startTwins(t, cover.Config{Dir: dir})
	for protocol, flag := range map[string]string{"h2": "--disable-quic", "h3": "--origin-to-force-quic-on=*"} {
		w.compare(t, "<title>came by "+protocol, func(addr netip.AddrPort) string {
			return browse(chromium, addr, flag, "https://site.example/")
		})
	}
}
