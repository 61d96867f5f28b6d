// Package pages answers the accounts' short addresses: with a page for a browser (page.go), and
// for a client with its link or its mirror file. fleet.Address has the formats. It logs nothing.
package pages

import (
	"context"
	"crypto/subtle"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/service"
	"larchway.example/larchway/internal/fleet/service/api"
)

// A Server is safe for concurrent use.
type Server struct {
	Service *service.Service
	Cells   api.Cells
	// Filed returns the cells' addresses for an account's mirror file, which unlike its link has any scouts. It may be nil.
	Filed func(fleet.AccountID) fleet.CellList

	// asking has one question to the exits for each account, however often its page is loaded.
	asking singleflight.Group
}

// A request is what a path asks for. It has either a ticket or a file.
type request struct {
	locator fleet.Locator
	ticket  fleet.Ticket
	file    string
}

// parsePath looks only at the end of a path, so that a proxy may put any folder before it.
func parsePath(path string) (_ request, ok bool) {
	segments := strings.Split(strings.TrimSuffix(path, "/"), "/")
	n := len(segments)
	if ticket, ok := fleet.ParseTicket(segments[n-1]); ok {
		return request{locator: ticket.Locator, ticket: ticket}, true
	}
	if n < 3 {
		return request{}, false
	}
	locator, ok := fleet.ParseLocator(segments[n-3])
	return request{locator: locator, file: segments[n-2] + "/" + segments[n-1]}, ok
}

// Intercept answers a request for an account's present address, and reports whether it was one. Any other it
// leaves untouched, for the site behind to answer as it does for every page that it lacks.
func (s *Server) Intercept(w http.ResponseWriter, r *http.Request) bool {
	asked, ok := parsePath(r.URL.Path)
	if !ok || r.Method != http.MethodGet && r.Method != http.MethodHead {
		return false
	}
	id, ok := s.Service.Registrar().Locate(asked.locator)
	if !ok {
		return false
	}
	account, err := s.read(r.Context(), id, asked)
	if err != nil {
		w.Header().Set("Retry-After", "5")
		send(w, http.StatusServiceUnavailable, "text/plain; charset=utf-8", []byte(languageOf(r).Text("account_unavailable")))
		return true
	}
	ticket := account.Registrar.Ticket(account.User.Account)
	switch asked.partOf(account) {
	case thePage:
		s.servePage(w, r, account)
	case theReply:
		send(w, http.StatusOK, sealedType, ticket.SealReply(s.reply(r.Context(), account)))
	case theMirrorFile:
		send(w, http.StatusOK, sealedType, s.mirrorFile(account, account.Registrar.MirrorKey(account.User.Account)))
	default:
		return false
	}
	return true
}

// read asks the exits before it lets an address pass for unknown, since a client takes that for final.
func (s *Server) read(ctx context.Context, id fleet.AccountID, asked request) (service.Snapshot, error) {
	account, err := s.Service.Read(ctx, id)
	if err != nil || asked.partOf(account) != nothing {
		return account, err
	}
	if err := s.Service.Refresh(ctx); err != nil {
		return account, err
	}
	return s.Service.Read(ctx, id)
}

// A part is one of the things at an account's address.
type part int

const (
	nothing part = iota
	thePage
	theReply
	theMirrorFile
)

func (r request) partOf(account service.Snapshot) part {
	ticket := account.Registrar.Ticket(account.User.Account)
	switch {
	case account.User.Name == "":
		return nothing
	case r.ticket.Equal(ticket):
		return thePage
	case isSame(r.file, ticket.ReplyPath()):
		return theReply
	case isSame(r.file, account.Registrar.MirrorKey(account.User.Account).Path()):
		return theMirrorFile
	}
	return nothing
}

// Before returns a handler that gives next whatever is no address.
func (s *Server) Before(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.Intercept(w, r) {
			next.ServeHTTP(w, r)
		}
	})
}

func isSame(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

const sealedType = "application/octet-stream"

// send keeps an answer out of caches and search engines, and its address from the sites that it links to.
func send(w http.ResponseWriter, status int, contentType string, body []byte) {
	h := w.Header()
	h.Set("Content-Type", contentType)
	h.Set("Content-Length", strconv.Itoa(len(body)))
	h.Set("Cache-Control", "no-store, private")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("X-Robots-Tag", "noindex, nofollow")
	h.Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_, _ = w.Write(body) // a visitor who has gone will ask again
}

// lapseOf leaves the quota aside, as other mirrors do, since a spent one returns by itself.
func lapseOf(account service.Snapshot) fleet.Lapse {
	return account.User.Lapse(time.Now(), account.User.Revoked, 0)
}

// reply has no link for an account that has ended, which is to learn of no later relay.
func (s *Server) reply(ctx context.Context, account service.Snapshot) fleet.AddressReply {
	if lapse := lapseOf(account); lapse != fleet.NoLapse {
		return fleet.AddressReply{Lapse: lapse}
	}
	invite := account.Registrar.InviteTo(account.User)
	if invite != nil && s.Cells != nil {
		s.Cells(ctx, invite, true)
	}
	if invite == nil || len(invite.Addresses()) == 0 {
		return fleet.AddressReply{}
	}
	return fleet.AddressReply{Link: invite.String()}
}

func (s *Server) mirrorFile(account service.Snapshot, key fleet.MirrorKey) []byte {
	asOf := fleet.AsOf(account.Nodes)
	if lapseOf(account) != fleet.NoLapse {
		return key.Seal(asOf, nil, nil)
	}
	active, retired := account.Roster.Relays(account.User.Account)
	var cells []byte
	if s.Filed != nil {
		if list := s.Filed(account.User.ID); len(list.Addresses) > 0 {
			cells = account.Registrar.AccountKey(account.User.Account).SealList(list)
		}
	}
	return key.Seal(asOf, fleet.AppendRecords(fleet.AppendRecords(nil, active), retired), cells)
}
