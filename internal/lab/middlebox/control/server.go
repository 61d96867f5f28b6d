// Package control is the middlebox's HTTP API, and its client:
//
//	POST /v1/fault   the body is a fault's text; the answer is {"touched": N}
//	GET  /v1/stats   middlebox.Stats
//	GET  /v1/flows   a list of middlebox.FlowStats
//
// It has no authentication, so it is served only on loopback or a Unix socket.
package control

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

const maxFaultText = 64 << 10

type faultResult struct {
	Touched int `json:"touched"`
}

// network tells a Unix socket's path from a TCP address.
func network(addr string) string {
	if strings.ContainsAny(addr, `/\`) {
		return "unix"
	}
	return "tcp"
}

// A Server serves the API of one middlebox.
type Server struct {
	// Addr is where it listens, as [NewClient] takes it.
	Addr string
	http *http.Server
}

// Serve listens on a loopback address and port, or on a Unix socket if addr is a path.
func Serve(addr string, box *middlebox.Box) (*Server, error) {
	if ap, _ := netip.ParseAddrPort(addr); network(addr) == "tcp" && !ap.Addr().IsLoopback() {
		return nil, fmt.Errorf("control address %q: want a loopback address and port, or the path of a socket", addr)
	}
	l, err := net.Listen(network(addr), addr)
	if err != nil {
		return nil, fmt.Errorf("control address: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/stats", func(w http.ResponseWriter, _ *http.Request) { reply(w, box.Stats()) })
	mux.HandleFunc("GET /v1/flows", func(w http.ResponseWriter, _ *http.Request) { reply(w, box.Flows()) })
	mux.HandleFunc("POST /v1/fault", func(w http.ResponseWriter, r *http.Request) {
		var result faultResult
		text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFaultText))
		if err == nil {
			result.Touched, err = box.Fault(string(text))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply(w, result)
	})
	// A web page in the user's browser can reach loopback too.
	handler := http.NewCrossOriginProtection().Handler(mux)
	s := &Server{l.Addr().String(), &http.Server{Handler: handler, ReadTimeout: 10 * time.Second}}
	go func() { _ = s.http.Serve(l) }()
	return s, nil
}

// Close stops the server.
func (s *Server) Close() error { return s.http.Close() }

func reply(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // fails only if the caller has gone
}
