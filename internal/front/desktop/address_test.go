package desktop

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front/status"
)

// addressOf returns a short address that leads to link.
func addressOf(t *testing.T, link string) *string {
	ticket := fleet.TicketOf([32]byte{1}, testkit.Must(fleet.ParseInvite(link)).Account)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(ticket.SealReply(fleet.AddressReply{Link: link}))
	}))
	t.Cleanup(server.Close)
	return new(server.URL + "/" + ticket.String())
}

func TestTheAppTakesAShortAddressWhetherItIsOnOrOff(t *testing.T) {
	first, second := newLinks(t)
	app, _ := start(t, t.TempDir(), newSystem())
	for _, link := range []string{*first, *second} {
		testkit.Check(t, app.Change(t.Context(), status.AppChange{Link: addressOf(t, link)}))
		if app.tunnel.current.Load().Client.Invite() != link {
			t.Error("the client has another link")
		}
	}
}

func TestAnAddressThatLeadsNowhereLeavesTheAppAsItWas(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	app, _ := start(t, t.TempDir(), newSystem())
	err := app.Change(t.Context(), status.AppChange{Link: new(server.URL + "/" + fleet.TicketOf([32]byte{1}, fleet.Account{}).String())})
	if v := app.View(); !errors.Is(err, client.ErrAddressUnknown) || v.HasLink || v.On {
		t.Errorf("%v, and the app is %+v", err, v)
	}
}

func TestNeitherAQuitNorADisconnectWaitsForAFetch(t *testing.T) {
	for _, change := range []status.AppChange{{Quit: true}, {On: new(false)}} {
		asked, changed := make(chan bool, 1), make(chan error, 2)
		server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			asked <- true
			<-r.Context().Done()
		}))
		defer server.Close()
		app, _ := start(t, t.TempDir(), newSystem())
		go func() {
			changed <- app.Change(t.Context(), status.AppChange{Link: new(server.URL + "/" + fleet.TicketOf([32]byte{1}, fleet.Account{}).String())})
		}()
		testkit.Receive(t, asked)
		began := time.Now()
		testkit.Check(t, app.Change(t.Context(), change))
		if err := <-changed; err == nil || time.Since(began) > 15*time.Second { // the fetch itself waits for 30 s
			t.Errorf("after %+v the fetch took %v, and said %v", change, time.Since(began), err)
		}
	}
}
