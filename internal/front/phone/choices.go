//go:build linux

package phone

import (
	"cmp"
	"context"
	"path/filepath"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/statefile"
)

const (
	choicesFile, choicesVersion = "choices.json", 1
	domesticFile                = "domestic.txt"
)

// choices are the user's switches. Each is off at first.
type choices struct {
	Domestic    bool `json:"domestic"`
	PlainTCP    bool `json:"plain_tcp"`
	NoDNSAdvice bool `json:"no_dns_advice"`
}

// with returns c as a request changes it.
func (c choices) with(r Request) choices {
	return choices{*cmp.Or(r.Domestic, &c.Domestic), *cmp.Or(r.PlainTCP, &c.PlainTCP), *cmp.Or(r.NoDNSAdvice, &c.NoDNSAdvice)}
}

// choose stores the switches, and puts them into effect. It changes nothing if they cannot be stored.
func (p *phone) choose(next choices) {
	if err := statefile.Save(filepath.Join(p.StateDir, choicesFile), choicesVersion, next); err != nil {
		p.tellFailure(err)
		return
	}
	former := p.choices
	p.choices, p.notice = next, nil
	if p.keeper == nil {
		return
	}
	p.domestic.Turn(next.Domestic)
	if next.PlainTCP != former.PlainTCP || next.NoDNSAdvice != former.NoDNSAdvice { // a client keeps the habits that it began with
		p.stopFetch()
		p.stopClient()
	}
}

// showDomestic gets the list of domestic sites on another goroutine, since that may wait for the tunnel.
func (p *phone) showDomestic(ctx context.Context) {
	language, follower := texts.Match(p.system.facts.Load().Language), p.domestic
	if p.keeper == nil {
		p.writeDomestic(language.Text("domestic_offline"))
		return
	}
	if p.listing == nil {
		listing := make(chan string, 1)
		p.listing = listing
		p.tell("domestic_fetching")
		go func() { listing <- follower.Text(ctx, language) }()
	}
}

func (p *phone) writeDomestic(text string) {
	p.listing, p.notice = nil, nil
	if err := statefile.Write(filepath.Join(p.StateDir, domesticFile), []byte(text)); err != nil {
		p.tellFailure(err)
	} else {
		p.listings++
	}
}
