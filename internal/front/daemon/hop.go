package daemon

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"sync"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/hop"
	"larchway.example/larchway/internal/front/proxy"
	"larchway.example/larchway/internal/front/status"
)

// RunHop is Run for a hop, which has no rules, no resolver and no way round the tunnel. Of config it takes
// only what concerns the account. Its port on loopback is for "status" and "relink", which find it through the state folder.
func RunHop(ctx context.Context, config Config, users hop.Config) error {
	invite, err := chooseInvite(config)
	if err = cmp.Or(err, checkLocalAddr(config.LocalAddr)); err != nil {
		return err
	}
	session := client.Config{Invite: invite, StateDir: config.StateDir, LocalAddr: config.LocalAddr, PlainTCP: config.PlainTCP, MemoryLimit: int64(config.Buffer) << 20}
	ports, err := hop.Open(ctx, users, &session)
	if err != nil {
		return err
	}
	defer ports.Close()
	control, err := ListenOnLoopback(0)
	if err != nil {
		return err
	}
	defer control.Close()
	var events *eventLog
	if config.EventsFile != "" {
		if events, err = openEventLog(ctx, config); err != nil {
			return err
		}
		defer events.file.Close()
		session.OnEvent = events.add
	}
	news := make(core.News, 1)
	session.OnEvent = news.After(session.OnEvent)
	keeper, err := core.StartClient(ctx, session)
	if err != nil {
		return err
	}
	c := keeper.Client
	defer c.Close()
	if events != nil {
		defer events.hurry()
	}
	address := Address{Proxy: reachable(control), Password: front.Password(rand.Text()), Key: front.Password(rand.Text()), Secret: rand.Text()}
	withdraw := announce(config, invite, address)
	defer withdraw()
	go keeper.FinishTrial()
	defer context.AfterFunc(ctx, withdraw)()

	var crowd crowding
	current := func() report.Status {
		st := c.Status()
		st.Warning = cmp.Or(ports.Warning(), crowd.warning(), st.Warning)
		return st
	}
	page := status.NewServer(current, address.Password, address.Key)
	commands := address.serveProofs(onlyHopInvites(takeInvites(keeper, config, page, address.Key)))
	tunnel := front.Tunnel{Client: c}
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { front.Serve(ctx, control, proxy.Handler(tunnel, address.Password, commands)) })
	serving.Go(func() { watch(ctx, current, news, page, config.Log) })
	config.Log.Printf("serving users on %v", users.Ports)
	ports.Serve(ctx, front.Listener{Most: front.ConnsPerStream * c.StreamLimit(), Crowded: crowd.note}, tunnel)
	return nil
}

// onlyHopInvites keeps "relink" from leaving a person's link on a hop.
func onlyHopInvites(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && r.URL.Path == invitePath {
			link, err := io.ReadAll(io.LimitReader(r.Body, maxInvite))
			if err = cmp.Or(err, hop.CheckInvite(string(link))); err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
				return
			}
			r.Body = io.NopCloser(bytes.NewReader(link))
		}
		next.ServeHTTP(w, r)
	})
}
