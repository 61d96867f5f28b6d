package daemon

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/status"
)

// Environment variables for secrets, which other users could see in arguments.
const (
	InviteVariable   = "LARCHWAY_INVITE"
	PasswordVariable = "LARCHWAY_PASSWORD"
)

// The files that this package keeps in the state folder, beside package client's.
const (
	standingFile   = "invite.given" // the fingerprints of the standing links that are not new
	addressFile    = "running.json"
	addressVersion = 1
)

// StateDir returns dir, or if that is empty the user's default state folder.
func StateDir(dir string) (string, error) {
	if dir != "" {
		return dir, nil
	}
	base, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("there is no default state folder (%w); give --state", err)
	}
	return filepath.Join(base, "larchway"), nil
}

// Address is how to reach a running client.
type Address struct {
	Proxy    string         `json:"proxy"`
	Password front.Password `json:"password,omitempty"`
	// Key makes the status show relays' addresses where there is no password.
	Key front.Password `json:"key,omitempty"`
	// Secret is what the client proves itself with. It is never sent.
	Secret string `json:"secret,omitempty"`
}

// Status asks the client for its status.
func (a Address) Status(ctx context.Context) (report.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, status.FetchTimeout)
	defer cancel()
	if err := a.verify(ctx); err != nil {
		return report.Status{}, err
	}
	return status.Fetch(ctx, a.Proxy, cmp.Or(a.Password, a.Key))
}

// CopyDomestic writes the operator's list of domestic sites, which the client fetches if need be.
func (a Address) CopyDomestic(ctx context.Context, out io.Writer) error {
	if _, err := a.Status(ctx); err != nil { // which shows that it is the client
		return err
	}
	return status.CopyDomestic(ctx, out, a.Proxy, cmp.Or(a.Password, a.Key))
}

// savedAddress is an Address in its file, whose strings must be UTF-8.
type savedAddress struct {
	Address
	RawPassword []byte `json:"raw_password,omitempty"` // one that is not
}

// Find returns the address of the client that runs in a state folder. A killed
// one leaves its address behind, and by now any program may listen there.
func Find(dir string) (Address, error) {
	var saved savedAddress
	running, err := dial.InUse(dir)
	if running {
		err = statefile.Load(filepath.Join(dir, addressFile), addressVersion, &saved)
	}
	if !running && err == nil || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("no client is running with the state folder %s; start one, or give its --state", dir)
	}
	saved.Password = cmp.Or(front.Password(saved.RawPassword), saved.Password)
	return saved.Address, err
}

// chooseInvite returns the link that config gives, or else the remembered one.
// A standing link that is as it was at the last start or relink yields to the
// remembered one too, which differs only after a relink.
func chooseInvite(config Config) (string, error) {
	path := filepath.Join(config.StateDir, core.InviteFile)
	remembered, err := core.ReadInvite(path)
	if config.Invite == "" && errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("no invite: give the link as an argument, with --invite-file or in %s", InviteVariable)
	}
	if config.Invite == "" {
		return remembered, err
	}
	given, err := core.ParseInvite("the invite", config.Invite)
	last, _ := os.ReadFile(filepath.Join(config.StateDir, standingFile)) // without it, the given link is new
	if err == nil && config.Standing && remembered != "" && remembered != given && strings.Contains(string(last), fingerprint(given)) {
		if !isAddress(given) {
			config.Log.Printf("using the link that relink gave, since the one given has not changed; to go back, relink again or remove %s", path)
		}
		return remembered, nil
	}
	return given, err
}

func fingerprint(invite string) string { return fmt.Sprintf("%x\n", sha256.Sum256([]byte(invite))) }

// announce leaves in the state folder the invite, for the next run, and the
// address, for other commands. A client runs without either, as on a full disk,
// and says so. The caller's client must hold the folder's lock.
func announce(config Config, invite string, address Address) (withdraw func()) {
	if err := rememberStart(config, invite); err != nil {
		config.Log.Printf("this invite is not remembered, so give it again next time: %v", err)
	}
	saved := savedAddress{Address: address}
	if !utf8.ValidString(string(address.Password)) {
		saved.Password, saved.RawPassword = "", []byte(address.Password)
	}
	path := filepath.Join(config.StateDir, addressFile)
	withdraw = func() { os.Remove(path) }
	if err := statefile.Save(path, addressVersion, saved); err != nil {
		withdraw() // a killed client's, which may name another port
		config.Log.Printf("other commands will need --proxy to find this client: %v", err)
	}
	return withdraw
}

// rememberStart saves the invite that is in use, and then which standing link it belongs with.
func rememberStart(config Config, invite string) error {
	path := filepath.Join(config.StateDir, standingFile)
	if config.Invite != "" && !config.Standing {
		os.Remove(path) // as a rule there is none
	}
	if err := core.RememberInvite(config.StateDir, invite); err != nil || config.Invite == "" || !config.Standing {
		return err
	}
	given, _ := core.ParseInvite("", config.Invite) // chooseInvite has checked it
	return core.WriteIfChanged(path, fingerprint(given))
}

// rememberRelink notes what the standing link is at a relink, so that the next start takes only a later one for new.
// Where that cannot be read, as under systemd, it is the one of the start or any that relink has given since.
func rememberRelink(config Config, text string) error {
	if config.Invite == "" || !config.Standing {
		return nil
	}
	path := filepath.Join(config.StateDir, standingFile)
	if standing, err := core.ReadInvite(config.InviteFile); err == nil {
		return core.WriteIfChanged(path, fingerprint(standing))
	}
	known, _ := os.ReadFile(path)          // without it, the link of the start counts as new
	given, _ := core.ParseInvite("", text) // the client has taken it
	return core.WriteIfChanged(path, strings.ReplaceAll(string(known), fingerprint(given), "")+fingerprint(given))
}
