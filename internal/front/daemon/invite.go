package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/visits"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/core"
)

const (
	invitePath = "/invite"
	maxInvite  = 64 << 10
	// fetchWait lets a client that has spent its dials wait for one, and fetch a short address.
	fetchWait = 2 * time.Minute
)

// takeInvites puts before page a way to give the client a new link. It asks for
// the key in the state folder, since others may know the proxy's password.
func takeInvites(k *core.Keeper, config Config, page http.Handler, key front.Password) http.Handler {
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
			err, unstored = k.Change(r.Context(), string(link))
		}
		if err == nil && unstored == nil {
			unstored = rememberRelink(config, string(link))
		}
		if err != nil {
			http.Error(w, "the client keeps its old link: "+err.Error()+"; to change it all the same, start the client again with the new one", http.StatusConflict)
		} else if unstored != nil {
			http.Error(w, "the client uses the link, but will need it again at its next start: "+unstored.Error(), http.StatusInsufficientStorage)
		}
	})
}

// SendInvite gives the client the link or the short address in text.
func (a Address) SendInvite(ctx context.Context, text string) error {
	invite, err := fleet.ParsePasted(text)
	if err != nil {
		return err
	}
	wait := 10 * time.Second
	if invite.Address != nil {
		wait += fetchWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := a.verify(ctx); err != nil {
		return err
	}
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
	return errors.New(visits.Printable(strings.TrimSpace(string(why))))
}
