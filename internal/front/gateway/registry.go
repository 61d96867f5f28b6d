package gateway

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/gofrs/flock"
	"golang.org/x/text/unicode/norm"

	"larchway.example/larchway/internal/base/statefile"
)

const (
	registryFile    = "gateway.json"
	registryVersion = 1
	lockFile        = "gateway.lock"
	lockPatience    = 10 * time.Second

	// MaxDevices keeps a few streams and a UDP socket for each device.
	MaxDevices  = 2000
	longestName = 64 // characters
)

// A Registry is a gateway's key and its list of devices, as the state folder holds them.
// It has no device's private key, and no address from which a device has connected.
type Registry struct {
	Key []byte `json:"key"` // private, for X25519
	// Endpoint is the HOST:PORT at which devices reach the gateway, as it was last given.
	Endpoint string   `json:"endpoint,omitempty"`
	Devices  []Device `json:"devices"`
}

// A Device is one that may use the gateway.
type Device struct {
	Name      string    `json:"name"`
	Number    Number    `json:"number"`
	PublicKey []byte    `json:"public_key"`
	Added     time.Time `json:"added"`
	// Endpoint is the one in its file. Release 0.5 did not keep it.
	Endpoint string `json:"endpoint,omitempty"`
}

// Load reads the registry in a state folder. Its error matches fs.ErrNotExist if there is none.
func Load(dir string) (*Registry, error) {
	path := filepath.Join(dir, registryFile)
	var r Registry
	if err := statefile.Load(path, registryVersion, &r); err != nil {
		return nil, err
	}
	if !r.isSound() {
		return nil, fmt.Errorf("%s: %w", path, statefile.ErrDamaged)
	}
	return &r, nil
}

func (r *Registry) isSound() bool {
	taken := map[Number]bool{}
	for _, d := range r.Devices {
		if len(d.PublicKey) != keySize || !d.Number.isValid() || taken[d.Number] {
			return false
		}
		taken[d.Number] = true
	}
	return len(r.Key) == keySize
}

// Change edits the registry in a state folder, which it creates if need be. It stores nothing if edit fails.
// A running gateway follows within a second or two.
func Change(ctx context.Context, dir string, edit func(*Registry) error) error {
	if err := statefile.MakeDir(dir); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	locked, err := statefile.Lock(ctx, lock, lockPatience)
	if err != nil {
		return err
	}
	if !locked {
		return fmt.Errorf("another command has been changing the devices in %s for %v", dir, lockPatience)
	}
	defer lock.Close()

	save := statefile.Update // the gateway may run as another user than this command
	r, err := Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		r, save = &Registry{Key: newKey().Bytes()}, statefile.Save
	} else if err != nil {
		return err
	}
	if err := edit(r); err != nil {
		return err
	}
	return save(filepath.Join(dir, registryFile), registryVersion, r)
}

const keySize = 32

func newKey() *ecdh.PrivateKey {
	key, _ := ecdh.X25519().GenerateKey(rand.Reader) // which never fails
	return key
}

// Add lists a new device, and returns its file for a WireGuard app. Only that file has the device's
// private key. An empty endpoint stands for the one that was given last.
func (r *Registry) Add(name, endpoint string, now time.Time) (file string, err error) {
	name = norm.NFC.String(strings.TrimSpace(name))
	if err := checkName(name); err != nil {
		return "", err
	}
	if r.find(name) >= 0 {
		return "", fmt.Errorf("there is already a device named %q; choose another name, or remove it first", name)
	}
	if len(r.Devices) >= MaxDevices {
		return "", fmt.Errorf("a gateway has at most %d devices; remove one first", MaxDevices)
	}
	if endpoint != "" {
		for i, d := range r.Devices {
			r.Devices[i].Endpoint = cmp.Or(d.Endpoint, r.Endpoint)
		}
		r.Endpoint, err = parseEndpoint(endpoint)
		if err != nil {
			return "", err
		}
	}
	if r.Endpoint == "" {
		return "", errors.New("the first device needs --address, the HOST:PORT at which devices reach this machine")
	}
	own, err := ecdh.X25519().NewPrivateKey(r.Key)
	if err != nil {
		return "", err
	}
	key := newKey()
	device := Device{Name: name, Endpoint: r.Endpoint, Number: r.freeNumber(), PublicKey: key.PublicKey().Bytes(), Added: now.UTC().Truncate(time.Second)}
	r.Devices = append(r.Devices, device)
	return deviceFile(device.Number, key, own.PublicKey(), r.Endpoint), nil
}

// Remove takes a device off the list.
func (r *Registry) Remove(name string) error {
	i := r.find(norm.NFC.String(strings.TrimSpace(name)))
	if i < 0 {
		return fmt.Errorf("there is no device named %q", name)
	}
	r.Devices = slices.Delete(r.Devices, i, i+1)
	return nil
}

// endpoints returns each HOST:PORT at which a device reaches the gateway.
func (r *Registry) endpoints() []string {
	all := []string{r.Endpoint}
	for _, d := range r.Devices {
		all = append(all, d.Endpoint)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (r *Registry) find(name string) int {
	return slices.IndexFunc(r.Devices, func(d Device) bool { return strings.EqualFold(d.Name, name) })
}

func (r *Registry) freeNumber() Number {
	taken := map[Number]bool{}
	for _, d := range r.Devices {
		taken[d.Number] = true
	}
	n := firstNumber
	for taken[n] {
		n++
	}
	return n
}

func checkName(name string) error {
	switch {
	case name == "":
		return errors.New("the device's name is empty")
	case !utf8.ValidString(name), strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("the device's name %q has a character that cannot be printed", name)
	case utf8.RuneCountInString(name) > longestName:
		return fmt.Errorf("a device's name has at most %d characters", longestName)
	}
	return nil
}
