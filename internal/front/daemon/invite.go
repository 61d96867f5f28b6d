package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front"
)

const (
	invitePath = "/invite"
	maxInvite  = 64 << 10
	// verdictWait is for the exits' word on a new account. A link is often given because no relay answers.
	verdictWait = 5 * time.Second
)

// An inviteKeeper keeps the state folder in step with a client's link. The client
// goes back to its former link by itself, however late the exits refuse a new one.
type inviteKeeper struct {
	client *client.Client
	dir    string

	mu      sync.Mutex
	changes int
}

// startClient takes up the trial of a link where the last run left it.
func startClient(config client.Config) (*inviteKeeper, error) {
	path, links := filepath.Join(config.StateDir, formerFile), []string{config.Invite}
	if remembered, _ := readInvite(filepath.Join(config.StateDir, inviteFile)); remembered == config.Invite {
		links = append(formerLinks(path), config.Invite)
	}
	config.Invite = links[0]
	c, err := client.New(config)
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
	return &inviteKeeper{client: c, dir: config.StateDir}, nil
}

func formerLinks(path string) []string {
	text, _ := os.ReadFile(path) // without it there is no way back
	return slices.DeleteFunc(strings.Fields(string(text)), func(link string) bool {
		_, err := fleet.ParseInvite(link)
		return err != nil
	})
}

// settle waits for the verdict on the link of that change, and stores what comes of it.
func (k *inviteKeeper) settle(change int) {
	if err := k.client.AwaitInvite(context.Background()); errors.Is(err, net.ErrClosed) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, err := os.Stat(filepath.Join(k.dir, formerFile)); err == nil && k.changes == change {
		_ = k.storeJudged() // nobody is left to tell, and the next start tries the link again
	}
}

func (k *inviteKeeper) storeJudged() error {
	err := rememberInvite(k.dir, k.client.Invite())
	if err == nil {
		os.Remove(filepath.Join(k.dir, formerFile)) // there is none after a quick verdict
	}
	return err
}

func (k *inviteKeeper) storeOnTrial(former string) error {
	path := filepath.Join(k.dir, formerFile)
	if err := writeIfChanged(path, strings.Join(slices.Compact(append(formerLinks(path), former)), "\n")+"\n"); err != nil {
		return err
	}
	return rememberInvite(k.dir, k.client.Invite())
}

// change gives the client a link. It says why the client keeps its old one, or why the folder does.
func (k *inviteKeeper) change(ctx context.Context, link string) (refusal, unstored error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	former := k.client.Invite()
	if err := k.client.SetInvite(link); err != nil {
		return err, nil
	}
	k.changes++
	ctx, cancel := context.WithTimeout(ctx, verdictWait)
	defer cancel()
	switch err := k.client.AwaitInvite(ctx); {
	case err == nil, errors.Is(err, client.ErrInviteRefused):
		return err, k.storeJudged()
	case ctx.Err() == nil:
		return err, nil
	}
	go k.settle(k.changes)
	return nil, k.storeOnTrial(former)
}

// takeInvites puts before page a way to give the client a new link. It asks for
// the key in the state folder, since others may know the proxy's password.
func (k *inviteKeeper) takeInvites(page http.Handler, key front.Password) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut || r.URL.Path != invitePath {
			page.ServeHTTP(w, r)
			return
		}
		if _, guess, _ := r.BasicAuth(); !key.Admits(guess) {
			http.Error(w, "this needs the key in the client's state folder", http.StatusForbidden)
			return
		}
		link, err := io.ReadAll(io.LimitReader(r.Body, maxInvite))
		var unstored error
		if err == nil {
			err, unstored = k.change(r.Context(), string(link))
		}
		if err != nil {
			http.Error(w, "the client keeps its old link: "+err.Error()+"; to change it all the same, start the client again with the new one", http.StatusConflict)
		} else if unstored != nil {
			http.Error(w, "the client uses the link, but will need it again at its next start: "+unstored.Error(), http.StatusInsufficientStorage)
		}
	})
}

// SendInvite gives the client the link in text.
func (a Address) SendInvite(ctx context.Context, text string) error {
	invite, err := fleet.ParseInvite(text)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+a.Proxy+invitePath, strings.NewReader(invite.String()))
	if err != nil {
		return err
	}
	req.SetBasicAuth("", string(a.Key))
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return fmt.Errorf("no client answers on %s: %w", a.Proxy, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	why, _ := io.ReadAll(io.LimitReader(resp.Body, 512))
	return errors.New(strings.Trim(strconv.Quote(strings.TrimSpace(string(why))), `"`))
}
