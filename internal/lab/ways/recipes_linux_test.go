package ways

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// follow starts a program beside a new client. Its last argument is a shipped recipe.
func follow(t *testing.T, bed *site, recipe, program string, args ...string) *testbed.Client {
	c := testkit.Must(bed.AddClient(t.Context()))
	text := string(testkit.Must(os.ReadFile(filepath.Join("../../../packaging/recipes", recipe))))
	_, port, _ := net.SplitHostPort(c.Addr.String())
	path := filepath.Join(t.TempDir(), recipe)
	testkit.Check(t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "1080", port)), 0o600))
	t.Cleanup(testkit.Must(c.Host.Spawn(program, exec.Command(program, append(args, path)...))).Kill)
	return c
}

func TestRecipesForOtherProxies(t *testing.T) {
	t.Parallel()
	for program, how := range map[string][]string{"sing-box": {"sing-box.json", "run", "-c"}, "mihomo": {"clash.yaml", "-d", t.TempDir(), "-f"}} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			bedtest.Need(t, program)
			bed := startSite(t)
			c := follow(t, bed, how[0], program, how[1:]...)
			seen, err := curl(t, c.Host, resolver, "--retry", "5", "--retry-all-errors", "-x", "socks5h://127.0.0.1:7890", "http://site.test/")
			if err != nil || strings.HasPrefix(seen, c.Host.Addr.String()+":") {
				t.Errorf("the site was asked by %q, %v", seen, err)
			}
			bed.requireNoLeak(t)
		})
	}
}

// No Tor network is at hand, so this goes as far as Tor's TLS hello to its bridge.
func TestRecipeForTor(t *testing.T) {
	t.Parallel()
	bedtest.Need(t, "tor")
	bed := startSite(t)
	bridge := testkit.Must(bed.OriginHost.Listen("tcp", resolver+":9001")).(*net.TCPListener)
	defer bridge.Close()
	follow(t, bed, "torrc", "tor", "--DataDirectory", t.TempDir(), "--SocksPort", "0", "--DNSPort", "auto",
		"--UseBridges", "1", "--Bridge", resolver+":9001", "--defaults-torrc", os.DevNull, "-f")
	testkit.Check(t, bridge.SetDeadline(time.Now().Add(testkit.Patience)))
	conn, first := testkit.Must(bridge.Accept()), make([]byte, 1)
	defer conn.Close()
	if _, err := conn.Read(first); err != nil || first[0] != 0x16 {
		t.Errorf("the bridge read %x, %v", first, err)
	}
	bed.requireNoLeak(t)
}

// The server has an outbound of its own, as an existing one does, and the recipe must come before that.
func TestRecipeForAServerOfStockApps(t *testing.T) {
	t.Parallel()
	bedtest.Need(t, "v2ray", "ss-local")
	const user = `{"id": "8b2f0e5c-3c1d-4a53-9a53-0f6d6c1a7e21", "encryption": "none"}`
	const server = `{"outbounds": [{"tag": "own", "protocol": "freedom"}], "inbounds": [
		{"tag": "v", "listen": "127.0.0.1", "port": 8001, "protocol": "vless", "settings": {"decryption": "none", "clients": [{"id": "8b2f0e5c-3c1d-4a53-9a53-0f6d6c1a7e21"}]}},
		{"tag": "s", "listen": "127.0.0.1", "port": 8002, "protocol": "shadowsocks", "settings": {"method": "aes-128-gcm", "password": "secret"}}]}`
	const app = `{"inbounds": [{"listen": "127.0.0.1", "port": 7001, "protocol": "socks"}],
		"outbounds": [{"protocol": "vless", "settings": {"vnext": [{"address": "127.0.0.1", "port": 8001, "users": [` + user + `]}]}}]}`
	write := func(text string) string {
		path := filepath.Join(t.TempDir(), "config.json")
		testkit.Check(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	bed := startSite(t)
	c := follow(t, bed, "xray.json", "v2ray", "-config", write(server), "-config")
	t.Cleanup(testkit.Must(c.Host.Spawn("vless", exec.Command("v2ray", "-config", write(app)))).Kill)
	t.Cleanup(testkit.Must(c.Host.Spawn("ss-local", exec.Command("ss-local", "-s", "127.0.0.1", "-p", "8002", "-l", "7002", "-m", "aes-128-gcm", "-k", "secret"))).Kill)
	for _, port := range []string{"7001", "7002"} {
		seen, err := curl(t, c.Host, resolver, "--retry", "5", "--retry-all-errors", "-x", "socks5h://127.0.0.1:"+port, "http://site.test/")
		if err != nil || strings.HasPrefix(seen, c.Host.Addr.String()+":") {
			t.Errorf("through port %s the site was asked by %q, %v", port, seen, err)
		}
	}
	bed.requireNoLeak(t)
}
