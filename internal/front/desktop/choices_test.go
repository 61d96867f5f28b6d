package desktop

import (
	"io"
	"net/http"
	"testing"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/status"
)

func TestTheSwitchesReachTheTunnelAndOutlastARestart(t *testing.T) {
	dir, system, english := t.TempDir(), newSystem(), texts.Match()
	app, quit := start(t, dir, system)
	resp := testkit.Must((&http.Transport{DisableKeepAlives: true}).RoundTrip(testkit.Must(http.NewRequest(http.MethodGet, "http://"+app.Proxy+"/domestic.txt", nil))))
	defer resp.Body.Close()
	if text := string(testkit.Must(io.ReadAll(resp.Body))); text != english.Text("domestic_offline") {
		t.Errorf("with no tunnel the list is %q", text)
	}

	testkit.Check(t, app.Change(t.Context(), status.AppChange{Link: newLink(t)}))
	first := app.tunnel.current.Load()
	if v := app.View(); v.Domestic || v.PlainTCP || v.NoDNSAdvice || app.tunnel.Describe(english) != "" {
		t.Errorf("a switch is on at first: %+v", v)
	}
	testkit.Check(t, app.Change(t.Context(), status.AppChange{Domestic: new(true)}))
	if app.tunnel.current.Load() != first || app.tunnel.Describe(english) != english.Text("domestic_fetching") {
		t.Error("the running tunnel did not take up the list")
	}
	testkit.Check(t, app.Change(t.Context(), status.AppChange{PlainTCP: new(true), NoDNSAdvice: new(true)}))
	if now := app.tunnel.current.Load(); now == nil || now == first {
		t.Error("plain TCP did not start a new client")
	}

	quit()
	app, _ = start(t, dir, system)
	if v := app.View(); !v.Domestic || !v.PlainTCP || !app.tunnel.plainTCP || !app.tunnel.noDNSAdvice || app.tunnel.Describe(english) == "" {
		t.Errorf("after a restart the app is %+v", v)
	}
}
