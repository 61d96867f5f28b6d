package endpoint

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/lab/cdn"
)

func TestUploadsGoByGETHoweverACDNRefusesPOST(t *testing.T) {
	for name, refuse := range map[string]func(http.ResponseWriter){
		"404":       func(w http.ResponseWriter) { w.WriteHeader(http.StatusNotFound) },
		"501":       func(w http.ResponseWriter) { w.WriteHeader(http.StatusNotImplemented) },
		"no answer": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			dial(t, behindHandler(t, func(w http.ResponseWriter, r *http.Request, proxy http.Handler) {
				if r.Method == http.MethodPost {
					refuse(w)
					return
				}
				proxy.ServeHTTP(w, r)
			}), carrier.Options{}).echo(t, "hello")
		})
	}
}

func TestTheDialAfterAPOSTThatCostItsConnectionUploadsByGET(t *testing.T) {
	_, to := behindCDN(t, cdn.Habits{Program: "nginx", Rules: "if ($request_method != GET) { return 444; }"})
	first := dial(t, to, carrier.Options{})
	first.say("hello")
	if err := testkit.Receive(t, first.ended); !strings.Contains(err.Error(), "first POST") {
		t.Errorf("the carrier ended with %v", err)
	}
	dial(t, to, carrier.Options{}).echo(t, "hello")
}

func TestAGETThatComesTooSoonAfterARefusedPOSTIsNoRefusal(t *testing.T) {
	var afterPOST atomic.Bool
	c := dial(t, behindHandler(t, func(w http.ResponseWriter, r *http.Request, proxy http.Handler) {
		tooSoon := afterPOST.Swap(r.Method == http.MethodPost)
		switch {
		case r.Method == http.MethodPost:
			w.WriteHeader(http.StatusForbidden)
		case tooSoon:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			proxy.ServeHTTP(w, r)
		}
	}), carrier.Options{})
	testkit.Eventually(t, "a message comes back", func() bool {
		c.say("hello")
		return len(c.messages) > 0
	})
	if len(c.ended) > 0 {
		t.Errorf("the carrier ended with %v", <-c.ended)
	}
}

func TestAFullPacketPassesACDNWhoseBodiesAreSmallerThanOne(t *testing.T) {
	_, to := behindCDN(t, cdn.Habits{Program: "nginx", Rules: "client_max_body_size 1k;"})
	c := dial(t, to, carrier.Options{})
	for size := range 13 {
		c.echo(t, strings.Repeat("x", 100*size))
	}
}
