//go:build linux

package phone

import (
	"context"
	"net/netip"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/texts"
)

// A fetching gets the link behind a short address. It runs beside Run, since the app ends a core that does not answer.
type fetching struct {
	stop context.CancelFunc
	done chan struct{}
	// These are valid once done is closed.
	link string
	err  error
}

func (f *fetching) ended() <-chan struct{} {
	if f == nil {
		return nil
	}
	return f.done
}

func (p *phone) startFetch(ctx context.Context, address string) {
	fetch := func(ctx context.Context) (string, error) {
		return client.FetchInvite(ctx, client.Config{Invite: address, StateDir: p.StateDir, Resolvers: p.system.resolvers})
	}
	if running := p.keeper; running != nil {
		fetch = func(ctx context.Context) (string, error) { return running.Client.FetchInvite(ctx, address) }
	}
	ctx, stop := context.WithCancel(ctx)
	f := &fetching{stop: stop, done: make(chan struct{})}
	go func() {
		defer close(f.done)
		defer stop()
		f.link, f.err = fetch(ctx)
	}()
	p.fetching = f
	p.tell("link_fetching")
}

// stopFetch gives up the fetch, if there is one.
func (p *phone) stopFetch() {
	if f := p.fetching; f != nil {
		f.stop()
		<-f.done
		p.fetching, p.notice = nil, nil
	}
}

func (p *phone) finishFetch() {
	f := p.fetching
	p.fetching = nil
	if f.err != nil {
		p.notice = func(l *texts.Language) string { return l.LinkError(f.err) }
		return
	}
	p.useLink(f.link)
}

// resolvers returns the network's name servers, which no file names on a phone.
func (a *android) resolvers() []netip.AddrPort { return a.Resolver().Servers }
