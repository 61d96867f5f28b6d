package status

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/fleet"
)

const (
	// AppPath is where a Server takes an AppChange, by PATCH.
	AppPath = "/app"

	maxChange = 1 << 20
)

// An App is a desktop program whose only window is the status page.
type App interface {
	View() AppView
	Change(context.Context, AppChange) error
}

// An AppView is what the page's controls show.
type AppView struct {
	HasLink     bool   `json:"has_link"`
	On          bool   `json:"on"`
	SystemProxy bool   `json:"system_proxy"`
	AtLogin     bool   `json:"at_login"`
	Domestic    bool   `json:"domestic"`
	PlainTCP    bool   `json:"plain_tcp"`
	NoDNSAdvice bool   `json:"no_dns_advice"`
	Language    string `json:"language"`
	Proxy       string `json:"proxy"` // the proxy port's address
	// Displaced says that the system's proxy should be this app, and is not.
	Displaced bool `json:"displaced"`
	// LinkRefused says that the app has gone back from a link which it had saved.
	LinkRefused bool `json:"link_refused"`
	// Error says why the app is not as its settings ask.
	Error string `json:"error"`
	// Locked says that the page lacks the key. The Server sets it.
	Locked bool `json:"locked"`
}

// Describe puts st in plain words. It does not say "connected" of a tunnel that the system goes around.
func (v AppView) Describe(l *texts.Language, st report.Status) texts.Summary {
	summary := l.Describe(st)
	if v.Displaced {
		summary.Headline, summary.Detail = l.Text("desktop_displaced"), l.Text("desktop_displaced_detail")
		if v.Error != "" { // the app never got the setting, so nobody took it
			summary.Detail = l.Text("desktop_unset_detail")
		}
	}
	return summary
}

// An AppChange asks for each of its fields that is set.
type AppChange struct {
	Link        *string `json:"link,omitempty"`
	On          *bool   `json:"on,omitempty"`
	SystemProxy *bool   `json:"system_proxy,omitempty"`
	AtLogin     *bool   `json:"at_login,omitempty"`
	Domestic    *bool   `json:"domestic,omitempty"`
	PlainTCP    *bool   `json:"plain_tcp,omitempty"`
	NoDNSAdvice *bool   `json:"no_dns_advice,omitempty"`
	Language    *string `json:"language,omitempty"`
	Quit        bool    `json:"quit,omitempty"`
}

// Control gives the page app's controls. Call it before serving.
//
// Whoever could give the app a link would receive all of its user's traffic. So a change
// needs the key, which no other site can read, and a browser must send it from this page.
func (s *Server) Control(app App) {
	s.app = app
	s.mux.Handle("PATCH "+AppPath, http.NewCrossOriginProtection().Handler(http.HandlerFunc(s.serveChange)))
}

func (s *Server) serveChange(w http.ResponseWriter, r *http.Request) {
	if !s.hasKey(r) {
		http.Error(w, languageOf(r).Text("desktop_locked"), http.StatusForbidden)
		return
	}
	var change AppChange
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxChange))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&change); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if change.Link != nil {
		if _, err := fleet.ParsePasted(*change.Link); err != nil {
			http.Error(w, languageOf(r).LinkError(err), http.StatusUnprocessableEntity)
			return
		}
	}
	// A change is seen through even if its tab closes.
	if err := s.app.Change(context.WithoutCancel(r.Context()), change); errors.Is(err, client.ErrInviteRefused) {
		http.Error(w, languageOf(r).Text("link_refused")+"\n"+err.Error(), http.StatusUnprocessableEntity)
	} else if fleet.IsAddressError(err) {
		http.Error(w, languageOf(r).LinkError(err), http.StatusUnprocessableEntity)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
