package bench

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// A Tunnel is a contestant: a build of Larchway, or another program.
type Tunnel struct {
	Name    string
	binary  string // of a Larchway; empty for this very program
	peer    *peer  // nil for a Larchway
	helpers privilege
	onPhone bool // see testbed.NetworkConfig.Phones
}

// Self is the name of this very program as a contestant.
const Self = "larchway"

// privilege says where a Larchway has a TCP helper when UDP is blocked.
type privilege int

const (
	atRelays privilege = iota // as the packages set it up
	nowhere
	atBothEnds
)

// privileges are suffixes of a Larchway's name.
var privileges = map[string]privilege{"": atRelays, "unprivileged": nowhere, "privileged": atBothEnds}

//go:embed peers/*.toml
var builtIn embed.FS

// A name goes into tables and folders' names.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.+-]*$`)

// ErrMissing means that a peer's program is not installed.
var ErrMissing = errors.New("not on PATH")

// FindTunnel takes Self, a built-in peer's name, a peer's FILE.toml, or
// NAME=PATH for another build of Larchway. A Larchway's name may end in
// +privileged or +unprivileged.
func FindTunnel(word string) (t Tunnel, err error) {
	name, binary, isBuild := strings.Cut(word, "=")
	base, suffix, _ := strings.Cut(name, "+")
	helpers, known := privileges[suffix]
	t.helpers = helpers
	t.onPhone = helpers != atBothEnds
	switch {
	case base == Self && known && !isBuild:
		t.Name = name
	case isBuild:
		t.Name = name
		t.binary, err = findProgram(binary)
	default:
		t.peer, err = readPeer(word)
		if err != nil {
			return t, err
		}
		t.Name = t.peer.Name
		for _, command := range [][]string{t.peer.Server, t.peer.Client} {
			program, lookErr := findProgram(command[0])
			if lookErr != nil {
				return t, fmt.Errorf("%s is %w", command[0], ErrMissing)
			}
			command[0] = program
		}
	}
	if err == nil && !validName.MatchString(t.Name) {
		err = fmt.Errorf("a tunnel's name takes letters, digits and _.+- only, not %q", t.Name)
	}
	return t, err
}

func findProgram(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func readPeer(word string) (*peer, error) {
	var text []byte
	var err error
	if filepath.Ext(word) == ".toml" {
		text, err = os.ReadFile(word)
	} else if text, err = builtIn.ReadFile("peers/" + word + ".toml"); err != nil {
		err = fmt.Errorf("unknown tunnel %q: choose %s, %s, FILE.toml or NAME=PATH", word, Self, strings.Join(PeerNames(), ", "))
	}
	if err != nil {
		return nil, err
	}
	p := new(peer)
	if err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(p); err == nil {
		err = p.validate()
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		err = fmt.Errorf("unknown key %q", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", word, err)
	}
	return p, nil
}

// PeerNames lists the built-in peers.
func PeerNames() (names []string) {
	files, _ := fs.Glob(builtIn, "peers/*.toml") // the pattern is valid
	for _, file := range files {
		names = append(names, strings.TrimSuffix(filepath.Base(file), ".toml"))
	}
	return names
}
