package e2e

import (
	"context"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestAClientWithNoRelayLeftComesBackByTheMirror(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	files := t.TempDir()
	bed := bedtest.Fleet(t, "clean", testbed.Config{
		ExitFlags: []string{"--mirror-dir", files}, NetworkConfig: testbed.NetworkConfig{Relays: 1, Attachment: testbed.Sockets},
	})
	site, requests := must(bed.AddSite()), new(atomic.Int64)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		http.StripPrefix("/files", http.FileServer(http.Dir(files))).ServeHTTP(w, r)
	}))
	server.Listener.Close()
	server.Listener = must(site.Host.Listen("tcp", site.Listen.String()))
	server.StartTLS()
	defer server.Close()
	cert := filepath.Join(t.TempDir(), "cert.pem")
	testkit.Check(t, os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	must(bed.Box.Fault(fmt.Sprintf("set relay.%v.freeze=true", site.Public)))
	// With --offline the command does not try the mirror, so every request and flow is the client's.
	must(bed.Operate(ctx, "mirror", "add", bed.Net, "--offline", "--url", fmt.Sprintf("https://mirror.test:%d/files", site.Public.Port()),
		"--ip", site.Public.Addr().String(), "--pin-cert", cert))

	client := must(bed.DefineClient(ctx))
	must(bed.Box.Fault("burn relay=" + bed.Relays[0].Addr.String()))
	must(bed.AddRelay(ctx))
	started := time.Now()
	testkit.Check(t, client.Start())
	must(client.AwaitEvent(ctx, report.SessionStarted, 1))
	testkit.Check(t, client.User().Fetch(ctx))
	stats := bed.Box.Stats()
	for _, r := range stats.Relays {
		if r.Addr == site.Public {
			t.Logf("online after %v; the mirror's flow had %d bytes", time.Since(started), r.Bytes)
		}
	}
	if requests.Load() != 1 || stats.MostDials > 6 {
		t.Errorf("%d requests to the mirror, and %d flows in a minute", requests.Load(), stats.MostDials)
	}
}
