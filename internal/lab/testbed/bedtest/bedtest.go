// Package bedtest starts testbeds for tests, and skips a test that the machine
// cannot run.
package bedtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/tunbox"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/lab/testbed"
)

var buildDir string

// Main is the TestMain of a package that uses Binary or Start.
func Main(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "larchway-build-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	binary := filepath.Join(buildDir, "larchway.exe") // Windows needs the suffix, and the others do not mind
	if out, err := exec.Command("go", "build", "-o", binary, "larchway.example/larchway/cmd/larchway").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building larchway: %w\n%s", err, out)
	}
	return binary, nil
})

// Binary returns $LARCHWAY_BINARY, or else a larchway built once from this tree.
func Binary(t testing.TB) string {
	t.Helper()
	if binary := os.Getenv("LARCHWAY_BINARY"); binary != "" {
		return binary
	}
	if buildDir == "" {
		t.Fatal("the package's TestMain must call bedtest.Main")
	}
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Need skips the test unless the programs are on the PATH.
func Need(t testing.TB, programs ...string) {
	t.Helper()
	for _, p := range programs {
		if _, err := exec.LookPath(p); err != nil {
			t.Skipf("needs %s", p)
		}
	}
}

// NeedNamespaces skips the test unless it may make namespaces and TUN devices.
func NeedNamespaces(t testing.TB) {
	t.Helper()
	Need(t, "ip")
	ns, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(ns)
	if err := ns.Do(func() error {
		device, err := tunbox.Open("probe")
		if err == nil {
			device.Close()
		}
		return err
	}); err != nil {
		t.Skip(err)
	}
}

// Network builds a bare network with a profile, to last as long as the test.
func Network(t testing.TB, profile string, c testbed.NetworkConfig) *testbed.Network {
	t.Helper()
	n, err := testbed.NewNetwork(prepare(t, profile, c))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { finish(t, n, n.Close()) })
	return n
}

// Fleet starts exits and relays behind a profile, to last as long as the test.
// The test fails if a node crashes. With -artifacts, the logs are kept.
func Fleet(t testing.TB, profile string, c testbed.Config) *testbed.Bed {
	t.Helper()
	c.NetworkConfig = prepare(t, profile, c.NetworkConfig)
	c.Binary = Binary(t)
	bed, err := testbed.Start(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { finish(t, bed.Network, bed.Close()) })
	return bed
}

// Start is Fleet with one client.
func Start(t testing.TB, profile string, c testbed.Config) (*testbed.Bed, *testbed.Client) {
	t.Helper()
	bed := Fleet(t, profile, c)
	client, err := bed.AddClient(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return bed, client
}

func prepare(t testing.TB, profile string, c testbed.NetworkConfig) testbed.NetworkConfig {
	t.Helper()
	if c.Attachment != testbed.Sockets {
		NeedNamespaces(t)
	}
	var err error
	c.Policy, err = middlebox.Parse(profile)
	if err != nil {
		t.Fatal(err)
	}
	c.Dir, err = os.MkdirTemp(t.ArtifactDir(), "net")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func finish(t testing.TB, n *testbed.Network, err error) {
	if err != nil {
		t.Error(err)
	}
	if t.Failed() {
		testkit.Remark(t, "the middlebox saw (run with -artifacts to keep the logs):\n%v", n.Box.Stats())
	}
}
