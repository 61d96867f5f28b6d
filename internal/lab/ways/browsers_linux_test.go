package ways

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// nosyPage tries every way that we know for a page to make a browser look up a name or send a packet by itself.
const nosyPage = `<!doctype html>
<meta http-equiv="x-dns-prefetch-control" content="on">
<link rel="dns-prefetch" href="//dns-prefetch.test"><link rel="preconnect" href="https://preconnect.test">
<link rel="prefetch" href="https://prefetch.test/who"><a href="http://link.test/">link</a>
<script type="speculationrules">{"prefetch": [{"urls": ["https://speculation.test/who"]}]}</script>
<script>
async function call(server) {
  const [near, far] = [new RTCPeerConnection({iceServers: [{urls: server, username: "u", credential: "p"}]}), new RTCPeerConnection()];
  (window.kept ??= []).push(near, far);
  near.createDataChannel("");
  await near.setLocalDescription();
  await far.setRemoteDescription(near.localDescription);
  await far.setLocalDescription();
  await near.setRemoteDescription(far.localDescription);
  const multicast = "udp 1 1f4712db-ea17-4bcf-a596-105139dfd8bf.local 4003 typ host";
  for (const peer of [multicast, "udp 1 ADDRESS 4000 typ host", "udp 1 peer.test 4001 typ host", "tcp 1 ADDRESS 4002 typ host tcptype passive"]) {
    near.addIceCandidate({candidate: "candidate:1 1 " + peer, sdpMLineIndex: 0});
  }
}
async function pry() {
  for (const host of ["ADDRESS", "calls.test"]) {
    for (const server of ["stun:" + host, "turn:" + host, "turn:" + host + "?transport=tcp", "turns:" + host]) call(server);
    try { new WebTransport("https://" + host + ":4433/"); } catch {}
    for (const scheme of ["ws://", "wss://"]) try { new WebSocket(scheme + host); } catch {}
  }
  await new Promise(done => setTimeout(done, 3000));
  return (await fetch("/who", {cache: "no-store"})).text(); // by now it has been offered HTTP/3
}
</script>`

func serveNosyPage(t *testing.T, h *testbed.Host) {
	server := &httptest.Server{Listener: testkit.Must(h.Listen("tcp", ":443")), Config: &http.Server{
		ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Alt-Svc", `h3=":443", h3="alternative.test:443"`)
			if r.URL.Path == "/who" {
				fmt.Fprint(w, r.RemoteAddr)
			} else {
				fmt.Fprint(w, strings.ReplaceAll(nosyPage, "ADDRESS", h.Addr.String()))
			}
		}),
	}}
	server.StartTLS()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
}

// verdict opens the status page's advice, and returns whether that says that calls leak.
const verdict = `new Promise(done => {
  document.getElementById("advice").open = true;
  setInterval(() => { const {leaks} = document.getElementById("calls").dataset; if (leaks) done(leaks) }, 50);
})`

func TestABrowserThatFollowsOurAdviceLeaksNothing(t *testing.T) {
	t.Parallel()
	for _, kind := range []struct {
		program, section string
		start            func(t *testing.T, h *testbed.Host, advice, password string) *browser
	}{{"chromium", "chrome", startChromium}, {"firefox-esr", "firefox", startFirefox}} {
		for name, password := range map[string]string{"no password": "", "a password": "open sesame"} {
			t.Run(kind.program+" with "+name, func(t *testing.T) {
				if bedtest.Need(t, kind.program); password == "" {
					testkit.Long(t)
				}
				bed := startSite(t)
				serveNosyPage(t, bed.OriginHost)
				c := clientWithPassword(t, bed, password)
				statusPage := fmt.Sprintf("http://%v/", c.Addr)

				plain := kind.start(t, c.Host, "", password)
				plain.visit(statusPage)
				advice := plain.evaluate(fmt.Sprintf("document.getElementById(%q).textContent", kind.section))
				if leaks := plain.evaluate(verdict); leaks != "true" {
					t.Errorf("with no settings, the status page says that calls leak: %s", leaks)
				}
				plain.process.Kill()
				manual := string(testkit.Must(os.ReadFile("../../../docs/use/start.md")))
				if !strings.Contains(manual, "\n"+advice+"\n```") {
					t.Errorf("docs/use/start.md lacks the status page's advice:\n%s", advice)
				}

				// That one called its maker from its own address, so the test goes on at another.
				c = clientWithPassword(t, bed, password)
				b := kind.start(t, c.Host, advice, password)
				b.visit("http://site.test/")
				b.visit("https://site.test/")
				if seen := b.evaluate("pry()"); !strings.HasPrefix(seen, "198.18.2.") {
					t.Errorf("the site saw %s, which is no exit", seen)
				}
				if (b.prompts > 0) != (password != "") {
					t.Errorf("the browser asked for a password %d times", b.prompts)
				}
				b.visit(statusPage)
				if leaks := b.evaluate(verdict); leaks != "false" {
					t.Errorf("with the settings, the status page says that calls leak: %s", leaks)
				}
				if addrs := bed.leaksOf(c.Host); len(addrs) > 0 {
					t.Errorf("traffic for %v left the tunnel, with:\n%s", addrs, advice)
				}
			})
		}
	}
}

func clientWithPassword(t *testing.T, bed *site, password string) *testbed.Client {
	var flags []string
	if password != "" {
		file := filepath.Join(t.TempDir(), "password")
		testkit.Check(t, os.WriteFile(file, []byte(password), 0o600))
		flags = []string{"--password-file", file}
	}
	c := testkit.Must(bed.DefineClient(t.Context(), flags...))
	start(t, c)
	return c
}
