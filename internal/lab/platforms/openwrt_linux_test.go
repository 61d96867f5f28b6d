package platforms

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// A router is a package, unpacked on a subscriber's host. OpenWrt itself is not there, but only testdata/rc.common.
type router struct {
	*testing.T
	*testbed.Client
	root string
}

// unpack prepares a router whose program is run by the command that run returns.
func unpack(t *testing.T, profile, arch string, run func(program string) string) *router {
	ipk := built(t, "LARCHWAY_OPENWRT", "*_"+arch+".ipk")
	t.Parallel()
	bed := bedtest.Fleet(t, profile, testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 4}})
	r := &router{t, testkit.Must(bed.DefineClient(t.Context())), t.TempDir()}
	const script = `tar -xzOf "$1" ./data.tar.gz | tar -xzC "$2" && printf '#!/bin/sh\nexec %s "$@"\n' "$3" >"$2/client" && chmod +x "$2/client"`
	testkit.Must(r.Host.Output(t.Context(), "sh", "-c", script, "sh", ipk, r.root, run(r.root+"/usr/bin/larchway-client")))
	r.configure("option state '%s'\noption invite '%s'", r.StateDir, testkit.Must(os.ReadFile(r.File)))
	return r
}

// configure adds lines to the UCI file. A later option replaces an earlier one.
func (r *router) configure(format string, args ...any) {
	path := filepath.Join(r.root, "etc/config/larchway")
	testkit.Check(r.T, os.WriteFile(path, fmt.Appendf(testkit.Must(os.ReadFile(path)), format+"\n", args...), 0o600))
}

func (r *router) output(program string, args ...string) string {
	r.Helper()
	out, err := r.Host.Output(r.Context(), program, args...)
	testkit.Check(r.T, err)
	return strings.TrimSpace(string(out))
}

// service does what "service larchway ACTION" and procd would.
func (r *router) service(action string) {
	r.Helper()
	if r.Process != nil {
		testkit.Check(r.T, r.Process.Signal(syscall.SIGTERM))
		if testkit.Receive(r.T, r.Process.Done()); !r.Process.State().Success() {
			r.Fatalf("the client ended with %v:\n%s", r.Process.State(), r.Process.Tail())
		}
		r.Process = nil
	}
	instance := r.output("env", "CONFIG="+r.root+"/etc/config/larchway", "CLIENT="+r.root+"/client",
		"busybox", "ash", "testdata/rc.common", r.root+"/etc/init.d/larchway", action)
	if instance != "" {
		words := strings.FieldsFunc(instance, func(c rune) bool { return c == '\n' })
		r.Process = testkit.Must(r.Host.Spawn("router", exec.Command("env", words...)))
		testkit.Check(r.T, r.Ready(r.Context()))
	}
}

// carries sends a download, an upload and a call through the proxy port.
func (r *router) carries() {
	ctx, cancel := context.WithTimeout(r.Context(), 5*time.Minute)
	defer cancel()
	user := r.User()
	user.Timeout = 5 * time.Minute
	testkit.Check(r.T, user.Download(ctx, 2<<20))
	testkit.Check(r.T, user.Echo(ctx, 256<<10))
	for user.Stats.Result().Call.DownOnTime == 0 {
		testkit.Check(r.T, user.Call(ctx, 2*time.Second))
		testkit.Check(r.T, ctx.Err())
	}
	testkit.Check(r.T, user.Stats.Result().Corruption())
}

// Each processor is the least that its package is meant for. The first and last have no
// floating-point unit. qemu passes no nftables to the kernel, so these serve only the proxy.
func TestEachRoutersProgramAtHeavyLoss(t *testing.T) {
	for arch, qemu := range map[string]string{"arm": "qemu-arm -cpu arm926", "arm64": "qemu-aarch64 -cpu cortex-a53", "mipsle": "qemu-mipsel -cpu 24Kc"} {
		t.Run(arch, func(t *testing.T) {
			r := unpack(t, "lossy", arch, func(program string) string { return qemu + " " + program })
			r.configure("option enabled 1\noption tun 0")
			r.service("start")
			r.carries()
			t.Log(r.output(r.root+"/client", "status", "--state", r.StateDir))
			r.service("stop")
		})
	}
}

func TestOnlyAStopLiftsARoutersKillSwitch(t *testing.T) {
	r := unpack(t, "clean", "arm64", func(string) string { return bedtest.Binary(t) })
	expect := func(action, killSwitch string, running bool) {
		t.Helper()
		r.service(action)
		if got := r.output(r.root+"/client", "kill-switch"); got != killSwitch || running != (r.Process != nil) {
			t.Fatalf("after %s the kill switch is %s, and a client runs: %v", action, got, r.Process != nil)
		}
	}
	fetch := func() error {
		testkit.Eventually(t, "the device is up", func() bool {
			_, err := r.Host.Output(t.Context(), r.root+"/client", "status", "--state", r.StateDir)
			return err == nil
		})
		user := r.User()
		user.Dial = r.Host.Dial
		return user.Fetch(t.Context())
	}
	expect("start", "off", false)
	r.configure("option enabled 1\noption invite ''")
	expect("reload", "on", false)
	r.configure("option invite '%s'", testkit.Must(os.ReadFile(r.File)))
	expect("reload", "on", true)
	testkit.Check(t, fetch())

	origin, _, _ := strings.Cut(r.User().Origin, ":")
	list := filepath.Join(r.root, "a list")
	testkit.Check(t, os.WriteFile(list, []byte(origin), 0o600))
	r.configure("list direct '*.bank.test'\nlist block_file '%s'\noption save_data 1", list)
	if expect("restart", "on", true); fetch() == nil {
		t.Error("a blocked address was reached")
	}
	expect("shutdown", "on", false)
	expect("stop", "off", false)
	expect("start", "on", true)
	r.configure("option enabled 0")
	expect("reload", "off", false)
}

func TestARoutersRuleMayBeAnOptionOrAList(t *testing.T) {
	config := filepath.Join(t.TempDir(), "larchway")
	testkit.Check(t, os.WriteFile(config, []byte("option enabled 1\noption invite x\nlist direct a.test\nlist direct b.test\noption tunnel c.test\noption domestic 1\noption plain_tcp 1"), 0o600))
	script := exec.Command("sh", "testdata/rc.common", "../../../packaging/openwrt/larchway.init", "start")
	script.Env = append(os.Environ(), "CONFIG="+config, "CLIENT=true")
	if command, err := script.Output(); !strings.HasSuffix(string(command), "switch\n--domestic=true\n--plain-tcp=true\n--direct=a.test\n--direct=b.test\n--tunnel=c.test\n") {
		t.Errorf("the command is %q, %v", command, err)
	}
}

func TestARoutersLANsAreTheZonesThatForwardIntoTheTunnel(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"larchway": "option enabled 1\noption invite x\nlist lan 'phy0-ap*'",
		"network": `config interface lan
			option device br-lan
		config interface iot
			option type bridge
		config interface wg0
		config interface visitors
			option device br-visitors
		config interface wan
			option device eth1`,
		"firewall": `config zone
			option name lan
			list network lan
			list network wg0
		config zone
			option name things
			option network iot
			list device tap+
			list device '!tap9'
		config zone
			option name lan2
			list network visitors
		config zone
			option name wan
			list network wan
		config forwarding
			option src lan2
			option dest wan
		config forwarding lan_larchway
			option src lan
			option dest larchway
		config forwarding
			option src things
			option dest larchway`,
	} {
		testkit.Check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	script := exec.Command("sh", "testdata/rc.common", "../../../packaging/openwrt/larchway.init", "start")
	script.Env = append(os.Environ(), "CONFIG="+dir+"/larchway", "CLIENT=true")
	if command, err := script.Output(); !strings.Contains(string(command), "\n--lan=tap*,br-lan,wg0,br-iot,phy0-ap*\n") {
		t.Errorf("the command is %q, %v", command, err)
	}
}
