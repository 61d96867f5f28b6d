package gateway

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
)

func add(t *testing.T, dir, name, endpoint string) (file string, err error) {
	err = Change(t.Context(), dir, func(r *Registry) error {
		file, err = r.Add(name, endpoint, time.Now())
		return err
	})
	return file, err
}

func TestOnlyTheDevicesFileHasItsKey(t *testing.T) {
	dir := t.TempDir()
	file := testkit.Must(add(t, dir, "phone", "[2001:db8::1]:51820"))
	for _, line := range []string{"AllowedIPs = 0.0.0.0/0, ::/0\n", "DNS = 10.213.0.1\n", "Endpoint = [2001:db8::1]:51820\n"} {
		if !strings.Contains(file, line) {
			t.Errorf("no %q in\n%s", line, file)
		}
	}
	key := regexp.MustCompile(`PrivateKey = (.*)`).FindStringSubmatch(file)[1]
	if len(testkit.Must(base64.StdEncoding.DecodeString(key))) != keySize {
		t.Errorf("the key is %q", key)
	}
	if stored := testkit.Must(os.ReadFile(filepath.Join(dir, registryFile))); bytes.Contains(stored, []byte(key)) {
		t.Error("the gateway has stored the device's private key")
	}
	if next := testkit.Must(add(t, dir, "телевизор", "")); !strings.Contains(next, "Endpoint = [2001:db8::1]:51820\n") {
		t.Errorf("the next device did not get the last address:\n%s", next)
	}
}

func TestABadDeviceChangesNothing(t *testing.T) {
	dir := t.TempDir()
	if _, err := add(t, dir, "phone", ""); err == nil || !strings.Contains(err.Error(), "--address") {
		t.Errorf("with no address: %v", err)
	}
	testkit.Must(add(t, dir, "Café", "home.example:51820"))
	before := testkit.Must(os.ReadFile(filepath.Join(dir, registryFile)))
	for _, c := range []struct{ name, endpoint, want string }{
		{" cafe\u0301 ", "", "already"},
		{"", "", "empty"},
		{"a\tb", "", "cannot be printed"},
		{strings.Repeat("x", 65), "", "at most"},
		{"a", "home.example", "HOST:PORT"},
		{"a", "192.168.1.1000:51820", "HOST:PORT"},
		{"a", "[fe80::1%eth0]:51820", "cannot use"},
		{"a", "home.example:0", "HOST:PORT"},
		{"a", "x\nPostUp = reboot\n#:1", "HOST:PORT"},
		{"a", "0.0.0.0:51820", "as devices see it"},
	} {
		if _, err := add(t, dir, c.name, c.endpoint); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q at %q: got %v, want %q", c.name, c.endpoint, err, c.want)
		}
	}
	if after := testkit.Must(os.ReadFile(filepath.Join(dir, registryFile))); !bytes.Equal(before, after) {
		t.Errorf("the registry became %s", after)
	}
}

func TestDevicesThatAreAddedAtOnceAreAllListed(t *testing.T) {
	dir := t.TempDir()
	var adding sync.WaitGroup
	for i := range 4 {
		adding.Go(func() {
			if _, err := add(t, dir, fmt.Sprint(i), "192.0.2.1:1"); err != nil {
				t.Error(err)
			}
		})
	}
	adding.Wait()
	if r := testkit.Must(Load(dir)); len(r.Devices) != 4 {
		t.Errorf("the devices are %v", r.Devices)
	}
}

func TestADamagedRegistryIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, statefile.Save(filepath.Join(dir, registryFile), registryVersion, Registry{Key: []byte("short")}))
	if _, err := add(t, dir, "phone", "192.0.2.1:1"); !errors.Is(err, statefile.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
