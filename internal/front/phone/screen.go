//go:build linux

package phone

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/texts"
)

// show writes the screen if it has changed, and returns the client's state.
func (p *phone) show() (report.State, error) {
	var status report.Status
	if p.keeper != nil {
		status = p.keeper.Client.Status()
		p.followLink()
	}
	language := texts.Match(p.system.facts.Load().Language)
	screen := Screen{Socket: p.socket, State: status.State, Summary: language.Describe(status), RTL: language.RTL, Labels: map[string]string{}}
	for _, key := range labels {
		screen.Labels[key] = language.Text(key)
	}
	screen.Domestic, screen.PlainTCP, screen.NoDNSAdvice = p.choices.Domestic, p.choices.PlainTCP, p.choices.NoDNSAdvice
	screen.DomesticFile, screen.DomesticFiles = filepath.Join(p.StateDir, domesticFile), p.listings
	if p.domestic != nil {
		screen.DomesticLine = p.domestic.Describe(language)
	}
	if p.notice != nil {
		screen.Notice = p.notice(language)
	}
	if p.link != "" {
		screen.Device = newDevice(p.excluded.Packages)
	} else {
		screen.Detail = language.Text("link_hint")
	}
	line, err := json.Marshal(screen)
	if err == nil && !bytes.Equal(line, p.shown) {
		p.shown = line
		_, err = fmt.Fprintf(p.Screens, "%s\n", line)
	}
	return status.State, err
}

// refresh returns when to read the status again. A working tunnel that nobody looks at needs no timer.
func (p *phone) refresh(state report.State) <-chan time.Time {
	switch {
	case p.keeper == nil:
	case p.system.facts.Load().Visible:
		return time.After(refreshVisible)
	case state != report.Connected:
		return time.After(refreshInTrouble)
	}
	return nil
}

func (p *phone) tell(key string) {
	p.notice = func(l *texts.Language) string { return l.Text(key) }
}

func (p *phone) tellFailure(err error) {
	p.notice = func(l *texts.Language) string { return l.Text("failed") + "\n" + err.Error() }
}
