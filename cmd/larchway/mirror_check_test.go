package main

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestCommandsTryEachMirrorAsAClientWould(t *testing.T) {
	d, _ := newLiveDesk(t)
	var status atomic.Int64
	var file atomic.Pointer[[]byte]
	file.Store(new([]byte))
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(int(status.Load()))
		_, _ = w.Write(*file.Load())
	}))
	defer server.Close()
	testkit.Check(t, os.WriteFile("cert.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	expect := func(code int64, command, warning string) {
		t.Helper()
		status.Store(code)
		d.run(command)
		if _, said, _ := strings.Cut(d.said, "could not use"); !strings.Contains(said, warning) || warning == "" && said != "" {
			t.Errorf("%s, with status %d, says %q", command, code, d.said)
		}
	}
	add := "mirror add --url " + server.URL + " --ip 127.0.0.1"
	expect(http.StatusNotFound, add, "certificate")
	expect(http.StatusFound, add+" --pin-cert cert.pem", "follows no redirect")
	expect(http.StatusNotFound, add+" --pin-cert cert.pem", "") // there is no account yet

	key := d.invite("user add --name ada").MirrorKey
	expect(http.StatusNotFound, "fleet status", "status 404")
	expect(http.StatusOK, "fleet status", "does not have 4096 bytes")
	file.Store(new(key.Seal(1, nil, nil)))
	expect(http.StatusOK, "fleet status", "older")
	file.Store(new(key.Seal(1<<63, nil, nil)))
	expect(http.StatusOK, "fleet status", "")
}
