package desktop

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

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
