package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/status"
)

// Environment variables for secrets, which other users could see in arguments.
const (
	InviteVariable   = "LARCHWAY_INVITE"
	PasswordVariable = "LARCHWAY_PASSWORD"
)

// The files that this package keeps in the state folder, beside package client's.
const (
	inviteFile     = "invite" // the link, which carries its own version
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
}

// Status asks the client for its status.
func (a Address) Status(ctx context.Context) (report.Status, error) {
	return status.Fetch(ctx, a.Proxy, cmp.Or(a.Password, a.Key))
}

// Find returns the address of the client that runs in a state folder.
func Find(dir string) (Address, error) {
	var a Address
	err := statefile.Load(filepath.Join(dir, addressFile), addressVersion, &a)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("no client is running with the state folder %s; start one, or give its --state", dir)
	}
	return a, err
}

// chooseInvite returns the link in given, or else the remembered one.
func chooseInvite(given, dir string) (string, error) {
	source := "the invite"
	if given == "" {
		source = filepath.Join(dir, inviteFile)
		saved, err := os.ReadFile(source)
		if errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("no invite: give the link as an argument, with --invite-file or in %s", InviteVariable)
		}
		if err != nil {
			return "", err
		}
		given = string(saved)
	}
	invite, err := fleet.ParseInvite(given)
	if err != nil {
		return "", fmt.Errorf("reading %s: %w", source, err)
	}
	return invite.String(), nil
}

// announce leaves in the state folder the invite, for the next run, and the
// address, for other commands. A client runs without either, as on a full disk,
// and says so. The caller's client must hold the folder's lock.
func announce(dir, invite string, address Address, logger *log.Logger) (withdraw func()) {
	if err := rememberInvite(dir, invite); err != nil {
		logger.Printf("this invite is not remembered, so give it again next time: %v", err)
	}
	path := filepath.Join(dir, addressFile)
	withdraw = func() { os.Remove(path) }
	if err := statefile.Save(path, addressVersion, address); err != nil {
		withdraw() // a killed client's, which may name another port
		logger.Printf("other commands will need --proxy to find this client: %v", err)
	}
	return withdraw
}

func rememberInvite(dir, invite string) error {
	path := filepath.Join(dir, inviteFile)
	if saved, err := os.ReadFile(path); err == nil && string(saved) == invite+"\n" {
		return nil
	}
	return statefile.Write(path, []byte(invite+"\n"))
}
