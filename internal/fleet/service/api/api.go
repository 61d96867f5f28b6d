// Package api is the accounts service's HTTP interface. Its paths and fields for users are those of
// Marzban, a panel for which many sales bots are written. openapi.json describes it.
package api

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/service"
	"larchway.example/larchway/internal/fleet/service/watch"
)

const (
	maxBody = 64 << 10
	// answerLimit is how long a request may take once it has been read. A list of all accounts may take listLimit.
	answerLimit, listLimit = 15 * time.Second, 2 * time.Minute
)

//go:embed openapi.json
var description []byte

// Cells adds to an invite any addresses of cells that it needs, and with wait may take a few seconds to. It may be nil.
type Cells func(ctx context.Context, invite *fleet.Invite, wait bool)

type server struct {
	service   *service.Service
	cells     Cells
	perSecond int
	limiters  sync.Map               // by the admin's name
	listing   directory.Turn         // held by the one request that may read all accounts
	census    atomic.Pointer[census] // the last one of a large network
	watcher   *watch.Watcher

	index       index
	indexRounds chan chan error // each asks keepIndex to catch up, and takes the result
	refilling   atomic.Bool     // keepIndex is reading all accounts
}

// A call is a request from an admin.
type call struct {
	*http.Request
	admin, username string
	body            []byte

	isChange   bool
	alone      bool // as its service.Work's
	needsNoUse bool // its answer shows none, or is of a new account
}

// routes has the calls that need a token.
func (s *server) routes() map[string]func(*call) (any, error) {
	return map[string]func(*call) (any, error){
		"GET /api/admin":                       s.currentAdmin,
		"GET /api/admins":                      s.admins,
		"GET /api/users/expired":               s.listExpired,
		"DELETE /api/users/expired":            s.removeExpired,
		"GET /api/user/{username}/usage":       s.usage,
		"GET /api/user/{username}/contact":     s.contact,
		"PUT /api/user/{username}/set-owner":   s.setOwner,
		"GET /api/user/{username}/qr":          s.qr,
		"GET /api/users/find":                  s.findQuickly,
		"GET /api/fleet":                       s.fleet,
		"GET /api/inbounds":                    listInbounds,
		"GET /api/system":                      s.system,
		"GET /api/users":                       s.list,
		"POST /api/user":                       s.create,
		"GET /api/user/{username}":             s.get,
		"PUT /api/user/{username}":             s.modify,
		"DELETE /api/user/{username}":          s.remove,
		"POST /api/user/{username}/reset":      s.reset,
		"POST /api/user/{username}/revoke_sub": s.replaceLink,
		"POST /api/user/{username}/extend":     s.extend,
	}
}

// Handler serves the API. Each admin may make perSecond requests a second. It ends accounts' holds and keeps its index until ctx ends.
func Handler(ctx context.Context, to *service.Service, watcher *watch.Watcher, cells Cells, perSecond int) http.Handler {
	s := &server{service: to, watcher: watcher, cells: cells, perSecond: perSecond, listing: make(directory.Turn, 1), indexRounds: make(chan chan error)}
	go s.watchHolds(ctx)
	go s.keepIndex(ctx)
	mux := http.NewServeMux()
	for pattern, handle := range s.routes() {
		mux.Handle(pattern, s.forAdmins(handle))
	}
	mux.Handle("POST /api/admin/token", endpoint(s.logIn))
	mux.Handle("GET /openapi.json", endpoint(func(*http.Request) (any, error) { return json.RawMessage(description), nil }))
	mux.Handle("GET /health", endpoint(func(*http.Request) (any, error) { return struct{}{}, Discreet(to.Fault()) }))
	mux.Handle("/", endpoint(func(*http.Request) (any, error) { return nil, errNoCall }))
	return http.MaxBytesHandler(mux, maxBody)
}

// Discreet keeps the exits' addresses from a caller who has shown no token.
func Discreet(err error) error {
	if err != nil {
		return fmt.Errorf("%w; its log says why", service.ErrUnavailable)
	}
	return nil
}

// A refusal is an error with a status. Any other that is not the service's own is about what the request says.
type refusal struct {
	status int
	detail string
}

func (r refusal) Error() string { return r.detail }

// Bots match Marzban's wording of these.
var (
	errNotFound = refusal{http.StatusNotFound, "User not found"}
	errExists   = refusal{http.StatusConflict, "User already exists"}
	errNoToken  = refusal{http.StatusUnauthorized, "Could not validate credentials"}

	errNoAdmin     = refusal{http.StatusNotFound, "Admin not found"}
	errNoneExpired = refusal{http.StatusNotFound, "No expired users found in the specified date range"}
	errDates       = refusal{http.StatusBadRequest, "Start date must be before end date"}
)

var errNoCall = refusal{http.StatusNotFound, "there is no such call; /openapi.json lists those that there are"}

type detail struct {
	Detail string `json:"detail"`
}

type endpoint func(*http.Request) (any, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	out, err := e(r)
	h := w.Header()
	h.Set("Content-Type", "application/json")
	h.Set("Cache-Control", "no-store")
	if err != nil {
		status := statusOf(err)
		switch status {
		case http.StatusUnauthorized:
			h.Set("WWW-Authenticate", "Bearer")
		case http.StatusServiceUnavailable, http.StatusTooManyRequests:
			h.Set("Retry-After", "1")
		}
		w.WriteHeader(status)
		out = detail{err.Error()}
	}
	_ = json.NewEncoder(w).Encode(out) // a caller that has gone will ask again
}

func statusOf(err error) int {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.status
	} else if errors.As(err, new(*http.MaxBytesError)) {
		return http.StatusRequestEntityTooLarge
	} else if errors.Is(err, service.ErrUnavailable) {
		return http.StatusServiceUnavailable
	}
	return http.StatusUnprocessableEntity
}

func (s *server) forAdmins(handle func(*call) (any, error)) endpoint {
	return func(r *http.Request) (_ any, err error) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") {
			return nil, errNoToken
		}
		c := &call{Request: r.WithContext(service.WithToken(r.Context(), token)), username: r.PathValue("username")}
		c.admin, err = s.service.Admin(r.Context(), token)
		if err != nil {
			return nil, Discreet(err)
		} else if c.admin == "" {
			return nil, errNoToken
		}
		limiter, _ := s.limiters.LoadOrStore(c.admin, rate.NewLimiter(rate.Limit(s.perSecond), s.perSecond))
		if !limiter.(*rate.Limiter).Allow() {
			return nil, refusal{http.StatusTooManyRequests, fmt.Sprintf("an admin may make %d requests a second", s.perSecond)}
		}
		c.body, err = io.ReadAll(r.Body)
		if err != nil {
			return nil, unread(err)
		}
		return handle(c)
	}
}

// unread is the result of a body that was too long, or did not arrive. The request may be a repeat of one that has counted, so only the first is final.
func unread(err error) error {
	if errors.As(err, new(*http.MaxBytesError)) {
		return err
	}
	return refusal{http.StatusServiceUnavailable, "the request's body did not arrive whole and in time; repeat the request"}
}

// logIn is for bots that begin with a name and a password. The password is the token itself.
func (s *server) logIn(r *http.Request) (any, error) {
	body, err := io.ReadAll(r.Body) // first, since PostFormValue hides errors
	if err != nil {
		return nil, unread(err)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	name, err := s.service.Admin(r.Context(), r.PostFormValue("password"))
	if err == nil && name != "" {
		err = s.refresh(service.WithToken(r.Context(), r.PostFormValue("password")))
	}
	if err != nil && !errors.Is(err, errNoToken) {
		return nil, Discreet(err)
	} else if err != nil || name == "" || name != r.PostFormValue("username") {
		return nil, refusal{http.StatusUnauthorized, "Incorrect username or password"}
	}
	return map[string]string{"access_token": r.PostFormValue("password"), "token_type": "bearer"}, nil
}

func (s *server) do(ctx context.Context, f func(*service.Work) error) (directory.Sums, error) {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	sums, err := s.service.Do(ctx, f)
	if errors.Is(err, service.ErrRevoked) {
		err = errNoToken
	}
	return sums, err
}

// refresh fetches what commands have changed, and fails if they have revoked the caller's token.
func (s *server) refresh(ctx context.Context) error {
	_, err := s.do(ctx, func(*service.Work) error { return nil })
	return err
}

// decode ignores fields that it does not know, as Marzban does, since bots send back whole answers.
func (c *call) decode(into any) error {
	if err := json.Unmarshal(c.body, into); err != nil {
		return fmt.Errorf("the body is not the JSON that this call takes: %w", err)
	}
	return nil
}
