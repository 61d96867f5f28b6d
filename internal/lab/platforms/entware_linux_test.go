package platforms

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// A keenetic is an Entware package, unpacked on a subscriber's host. Its scripts run in BusyBox, and its program under qemu.
type keenetic struct {
	router
	opt string
}

func unpackEntware(t *testing.T, arch, qemu string) *keenetic {
	ipk := built(t, "LARCHWAY_ENTWARE", "*-"+arch+".ipk")
	t.Parallel()
	bed := bedtest.Fleet(t, "lossy", testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 4}})
	k := &keenetic{router: router{t, testkit.Must(bed.DefineClient(t.Context())), t.TempDir()}}
	k.opt = k.root + "/opt"
	const script = `cd "$2" && tar -xzf "$1" && tar -xzf data.tar.gz && tar -xzf control.tar.gz && mv opt/bin/larchway-client . &&
		printf '#!/bin/sh\nexec %s "$@"\n' "$3 $2/larchway-client" >opt/bin/larchway-client && chmod +x opt/bin/larchway-client &&
		sed -i "1s|.*|#!$(command -v busybox) ash|" postinst prerm opt/etc/init.d/S99larchway`
	k.output("sh", "-c", script, "sh", ipk, k.root, qemu)
	k.set("LOG='tee -a %s/log'", k.root)
	t.Cleanup(func() {
		if pid := k.supervisor(); pid != 0 { // only after a failure
			_ = syscall.Kill(pid, syscall.SIGTERM)
		}
	})
	return k
}

// set adds a line to the settings, as an editor on Windows would.
func (k *keenetic) set(format string, args ...any) {
	path := filepath.Join(k.opt, "etc/larchway.conf")
	testkit.Check(k.T, os.WriteFile(path, fmt.Appendf(testkit.Must(os.ReadFile(path)), format+"\r\n", args...), 0o600))
}

func (k *keenetic) try(script string, args ...string) (string, error) {
	out, err := k.Host.Output(k.Context(), "env", append([]string{"ENTWARE_ROOT=" + k.opt, filepath.Join(k.root, script)}, args...)...)
	return string(out), err
}

const service = "opt/etc/init.d/S99larchway"

func (k *keenetic) supervisor() int {
	text, _ := os.ReadFile(k.opt + "/var/run/larchway.pid")
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

// client returns the running client's process id and its arguments.
func (k *keenetic) client() (pid int, args string) {
	testkit.Eventually(k.T, "the client answers", func() bool {
		_, err := k.try(service, "status")
		return err == nil
	})
	children := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", k.supervisor())))
	pid = testkit.Must(strconv.Atoi(strings.TrimSpace(string(children))))
	return pid, strings.ReplaceAll(string(testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)))), "\x00", " ")
}

func TestEachKeeneticRoutersProgramAtHeavyLoss(t *testing.T) {
	for arch, qemu := range map[string]string{"aarch64": "qemu-aarch64 -cpu cortex-a53", "mips": "qemu-mips -cpu 24Kc", "mipsel": "qemu-mipsel -cpu 24Kc"} {
		t.Run(arch, func(t *testing.T) {
			k := unpackEntware(t, arch, qemu)
			if testkit.Must(k.try("postinst")); k.supervisor() != 0 {
				t.Fatal("the client runs before it is enabled")
			}
			k.set("ENABLED=yes")
			if _, err := k.try(service, "start"); err == nil || !strings.Contains(err.Error(), "there is no link") {
				t.Errorf("a start with no link: %v", err)
			}
			k.set("INVITE='%s'\r\nLISTEN=%v\r\nDOMESTIC=yes\r\nFLAGS='--direct *.bank.test'", strings.TrimSpace(string(testkit.Must(os.ReadFile(k.File)))), k.Addr)
			testkit.Must(k.try(service, "start"))
			first, args := k.client()
			if !strings.HasSuffix(args, " --domestic --direct *.bank.test ") || strings.Contains(args, "larchway://") {
				t.Errorf("the command is %q", args)
			}
			k.carries()

			testkit.Check(t, syscall.Kill(first, syscall.SIGKILL))
			second, _ := k.client()
			testkit.Must(k.try("prerm"))
			if _, err := os.Stat(fmt.Sprint("/proc/", second)); err == nil || second == first || k.supervisor() != 0 {
				t.Errorf("the client %d was followed by %d, and after the removal that is %v", first, second, err)
			}
		})
	}
}
