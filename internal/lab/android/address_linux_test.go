package android

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// address returns a short address on the phone's own loopback, which answers with each reply that it is sent.
func (a *app) address(t *testing.T, replies <-chan fleet.AddressReply) []byte {
	ticket := fleet.TicketOf([32]byte{1}, fleet.Account{ID: 1})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case reply := <-replies:
			_, _ = w.Write(ticket.SealReply(reply))
		case <-r.Context().Done():
		}
	}))
	server.Listener.Close()
	server.Listener = testkit.Must(a.account.Host.Listen("tcp", "127.0.0.1:0"))
	server.StartTLS()
	t.Cleanup(server.Close)
	return []byte("Your account: " + server.URL + "/" + ticket.String())
}

func TestTheCoreTakesAShortAddressAndAnswersMeanwhile(t *testing.T) {
	t.Parallel()
	a := install(t, "clean", "")
	replies := make(chan fleet.AddressReply, 1)
	address := a.address(t, replies)
	a.giveLink(address)
	a.awaitNotice("link_fetching")
	replies <- fleet.AddressReply{Link: string(a.ownLink())}
	a.awaitNotice("link_taken")
	a.establish()
	a.works(a.user())

	a.giveLink(address) // to a client that runs
	a.awaitNotice("link_fetching")
	a.works(a.user())
	replies <- fleet.AddressReply{Link: string(a.ownLink())}
	a.awaitNotice("link_taken")
}
