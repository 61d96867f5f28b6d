package core

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// The files that a Keeper has in the state folder.
const (
	InviteFile = "invite"        // the link, which carries its own version
	formerFile = "invite.former" // the links to go back to, oldest first, until the exits have judged the other
)

// verdictWait is for the exits' word on a new account. A link is often given because no relay answers.
const verdictWait = 5 * time.Second

// A Keeper keeps the state folder in step with a client's link. The client
// goes back to its former link by itself, however late the exits refuse a new one.
type Keeper struct {
	Client *client.Client
	dir    string

	mu      sync.Mutex
	changes int
}

// StartClient takes up the trial of a link where the last run left it. It needs ctx only to fetch a short address.
func StartClient(ctx context.Context, config client.Config) (*Keeper, error) {
	path, links := filepath.Join(config.StateDir, formerFile), []string{config.Invite}
	if remembered, _ := ReadInvite(filepath.Join(config.StateDir, InviteFile)); remembered == config.Invite {
		links = append(formerLinks(path), config.Invite)
	}
	config.Invite = links[0]
	c, err := client.NewContext(ctx, config)
	if err != nil {
		return nil, err
	}
	if len(links) == 1 {
		os.Remove(path) // as a rule there is none
	}
	for _, link := range links[1:] {
		if err := c.SetInvite(link); err != nil {
			c.Close()
			return nil, fmt.Errorf("going on with the link that relink gave: %w; remove %s", err, path)
		}
	}
	return &Keeper{Client: c, dir: config.StateDir}, nil
}

// FinishTrial waits for the verdict on the link with which the client started, and stores what comes of it.
func (k *Keeper) FinishTrial() { k.settle(0) }

func formerLinks(path string) []string {
	text, _ := os.ReadFile(path) // without it there is no way back
	return slices.DeleteFunc(strings.Fields(string(text)), func(link string) bool {
		_, err := fleet.ParseInvite(link)
		return err != nil
	})
}

// settle waits for the verdict on the link of that change, and stores what comes of it.
func (k *Keeper) settle(change int) {
	if err := k.Client.AwaitInvite(context.Background()); errors.Is(err, net.ErrClosed) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, err := os.Stat(filepath.Join(k.dir, formerFile)); err == nil && k.changes == change {
		_ = k.storeJudged() // nobody is left to tell, and the next start tries the link again
	}
}

func (k *Keeper) storeJudged() error {
	err := RememberInvite(k.dir, k.Client.Invite())
	if err == nil {
		os.Remove(filepath.Join(k.dir, formerFile)) // there is none after a quick verdict
	}
	return err
}

func storeOnTrial(dir, former, link string) error {
	path := filepath.Join(dir, formerFile)
	if err := WriteIfChanged(path, strings.Join(slices.Compact(append(formerLinks(path), former)), "\n")+"\n"); err != nil {
		return err
	}
	return RememberInvite(dir, link)
}

// StoreInvite changes the link of a state folder in which no client runs. If it is to the
// same network as the old one, the next client goes back to that should the exits refuse it.
func StoreInvite(dir, link string) error {
	invite, err := fleet.ParseInvite(link)
	if err != nil {
		return err
	}
	text, _ := os.ReadFile(filepath.Join(dir, InviteFile)) // without it there is no way back
	if former, err := fleet.ParseInvite(string(text)); err == nil && former.Authority == invite.Authority {
		return storeOnTrial(dir, former.String(), invite.String())
	}
	return ReplaceInvite(dir, invite.String())
}

// Try is Change for a link, and does not wait for the exits' verdict.
func (k *Keeper) Try(link string) (refusal, unstored error) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return k.Change(ended, link)
}

// Change gives the client a link or a short address. It says why the client keeps its old link, or why the folder does.
func (k *Keeper) Change(ctx context.Context, text string) (refusal, unstored error) {
	link, err := k.Client.FetchInvite(ctx, text)
	if err != nil {
		return err, nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	former := k.Client.Invite()
	if err := k.Client.SetInvite(link); err != nil {
		return err, nil
	}
	k.changes++
	ctx, cancel := context.WithTimeout(ctx, verdictWait)
	defer cancel()
	switch err := k.Client.AwaitInvite(ctx); {
	case err == nil, errors.Is(err, client.ErrInviteRefused):
		return err, k.storeJudged()
	case ctx.Err() == nil:
		return err, nil
	}
	go k.settle(k.changes)
	return nil, storeOnTrial(k.dir, former, k.Client.Invite())
}

// ReadInvite returns the link in a file.
func ReadInvite(path string) (string, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return ParseInvite(path, string(saved))
}

// ParseInvite returns the link or the short address in text, in its usual spelling. An error names the source.
func ParseInvite(source, text string) (string, error) {
	invite, err := fleet.ParsePasted(text)
	if err != nil {
		return "", fmt.Errorf("reading %s: %w", source, err)
	}
	return invite.String(), nil
}

// RememberInvite saves a link in a state folder, for the next run.
func RememberInvite(dir, invite string) error {
	return WriteIfChanged(filepath.Join(dir, InviteFile), invite+"\n")
}

// WriteIfChanged is statefile.Write, but needs no room on the disk for a file that is right already.
func WriteIfChanged(path, text string) error {
	if saved, err := os.ReadFile(path); err == nil && string(saved) == text {
		return nil
	}
	return statefile.Write(path, []byte(text))
}
