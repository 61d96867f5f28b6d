// Package status shows a client's state to its user: as JSON, as text, and as
// a page that draws each carrier's life.
package status

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/front"
)

const (
	// SampleEvery is how often Record should be called.
	SampleEvery = time.Second
	// Path is where a Server has the status as JSON.
	Path = "/status.json"

	keptSamples = 300
)

//go:embed page
var page embed.FS

// contentTypes spares package http a look in Windows's registry, where other programs leave wrong types.
var contentTypes = map[string]string{".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8", "": "text/html; charset=utf-8"}

// A sample is what the page needs of a past status.
type sample struct {
	Time     time.Time `json:"time"`
	Sent     uint64    `json:"sent"`
	Received uint64    `json:"received"`
	Loss     float64   `json:"loss"`
	Dials    int       `json:"dials"`
	// Carried is each open carrier's bytes, both ways together.
	Carried map[uint32]uint64 `json:"carried"`
}

// Server serves the page and its data. It only reads, unless Control has been called.
type Server struct {
	current  func() report.Status
	password front.Password
	key      front.Password
	app      App      // nil unless Control has been called
	domestic Domestic // nil unless ShowDomestic has been called
	mux      http.ServeMux
	viewed   chan struct{}

	mu      sync.Mutex
	samples []sample // oldest first
	used    uint64   // bytes on all carriers so far, both ways
}

// NewServer returns a Server for the client whose Status method is current.
// With no password anybody may read it, but for relays' addresses, which take key.
func NewServer(current func() report.Status, password, key front.Password) *Server {
	s := &Server{viewed: make(chan struct{}, 1), current: current, password: password, key: key}
	files, _ := fs.Sub(page, "page")
	s.mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		if kind, ok := contentTypes[path.Ext(r.URL.Path)]; ok {
			w.Header().Set("Content-Type", kind)
		}
		http.FileServerFS(files).ServeHTTP(w, r)
	})
	s.mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) { writeJSON(w, s.statusFor(r)) })
	s.mux.HandleFunc("GET /timeline.json", s.serveTimeline)
	s.mux.HandleFunc("GET /texts.js", serveTexts)
	return s
}

// Record adds a point to the page's charts.
func (s *Server) Record(st report.Status) {
	point := sample{st.Time, st.BytesSent, st.BytesReceived, st.Loss, len(st.Gate.Recent), map[uint32]uint64{}}
	for _, c := range st.Carriers {
		if c.State != report.Gone {
			point.Carried[c.ID] = c.BytesSent + c.BytesReceived
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var before map[uint32]uint64
	if len(s.samples) > 0 {
		before = s.samples[len(s.samples)-1].Carried
	}
	for _, c := range st.Carriers {
		if was, open := before[c.ID]; open || c.State != report.Gone {
			s.used += max(c.BytesSent+c.BytesReceived, was) - was
		}
	}
	s.samples = append(s.samples[max(0, len(s.samples)+1-keptSamples):], point)
}

// Viewed returns a channel that receives when a page has asked for its charts.
func (s *Server) Viewed() <-chan struct{} { return s.viewed }

func (s *Server) serveTimeline(w http.ResponseWriter, r *http.Request) {
	select {
	case s.viewed <- struct{}{}:
	default:
	}
	s.mu.Lock()
	samples, used := slices.Clone(s.samples), s.used
	s.mu.Unlock()
	st := s.statusFor(r)
	timeline := map[string]any{"status": st, "summary": languageOf(r).Describe(st), "samples": samples, "used": used}
	if s.domestic != nil {
		timeline["domestic"] = s.domestic.Describe(languageOf(r))
	}
	if s.app != nil {
		view := s.app.View()
		view.Locked = !s.hasKey(r)
		timeline["app"], timeline["summary"] = view, view.Describe(languageOf(r), st)
	}
	writeJSON(w, timeline)
}

// serveTexts sends the catalogue as a module, so that the page has its words when it is first shown.
func serveTexts(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", contentTypes[".js"])
	fmt.Fprintf(w, "export const preferred = %q, languages = ", languageOf(r).Tag)
	_ = json.NewEncoder(w).Encode(texts.Languages())
}

func languageOf(r *http.Request) *texts.Language {
	return texts.Match(r.URL.Query().Get("lang"), r.Header.Get("Accept-Language"))
}

func (s *Server) hasKey(r *http.Request) bool {
	_, guess, _ := r.BasicAuth()
	return s.key.Admits(guess)
}

func (s *Server) statusFor(r *http.Request) report.Status {
	if s.password == "" && !s.hasKey(r) {
		return HideRelays(s.current())
	}
	return s.current()
}

// HideRelays returns st without relays' addresses.
func HideRelays(st report.Status) report.Status {
	st.Carriers = slices.Clone(st.Carriers)
	for i := range st.Carriers {
		c := &st.Carriers[i]
		c.Relay, c.Reason = "", withoutAddresses(c.Reason)
	}
	return st
}

// withoutAddresses keeps those clauses of an error that are only words. The
// others may have a relay's address, or the name that it poses as.
func withoutAddresses(reason string) string {
	clauses := slices.DeleteFunc(strings.Split(reason, ": "), func(clause string) bool {
		return strings.ContainsFunc(clause, func(r rune) bool { return !unicode.IsLetter(r) && !strings.ContainsRune(" ',-/_", r) })
	})
	return strings.Join(clauses, ": ")
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v)
}

// ServeHTTP guards against other sites in the user's browser, since the status
// lists relays, which are exactly what a censor wants to learn.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-store")

	site := r.Header.Get("Sec-Fetch-Site")
	_, guess, _ := r.BasicAuth()
	switch {
	case !isOwnHost(r.Host) || site == "cross-site" || site == "same-site":
		http.Error(w, "Type this address into the browser yourself, with an IP address or localhost.", http.StatusForbidden)
	case !s.password.Admits(guess):
		h.Set("WWW-Authenticate", `Basic realm="status"`)
		http.Error(w, "This page needs the proxy's password, with any user name.", http.StatusUnauthorized)
	default:
		s.mux.ServeHTTP(w, r)
	}
}

// isOwnHost refuses every name but localhost. Another site could point a name
// of its own at this port, and the browser would then let it read the answers.
func isOwnHost(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	_, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return err == nil || strings.EqualFold(host, "localhost")
}
