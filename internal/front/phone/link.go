//go:build linux

package phone

import (
	"context"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front/core"
)

// takeLink takes a link or a short address.
func (p *phone) takeLink(ctx context.Context, text string) {
	pasted, err := fleet.ParsePasted(text)
	if err != nil {
		p.notice = func(l *texts.Language) string { return l.LinkError(err) }
		return
	}
	p.stopFetch()
	if pasted.Address != nil {
		p.startFetch(ctx, pasted.String())
	} else {
		p.useLink(pasted.String())
	}
}

// useLink stores a link, and moves a running client over to it.
func (p *phone) useLink(link string) {
	if err := p.storeLink(link); err != nil {
		p.tellFailure(err)
	} else {
		p.tell("link_taken")
	}
}

func (p *phone) storeLink(link string) error {
	if p.keeper != nil {
		refusal, unstored := p.keeper.Try(link)
		if refusal == nil {
			p.link = link
			return unstored
		}
		p.stopClient() // the link is to another network
	}
	err := core.StoreInvite(p.StateDir, link)
	if err == nil {
		p.link = link
	}
	return err
}

// followLink notices that the client has gone back to its former link, because the exits refused the new one.
func (p *phone) followLink() {
	if link := p.keeper.Client.Invite(); link != p.link {
		p.link = link
		p.tell("link_refused")
	}
}
