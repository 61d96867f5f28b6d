package desktop

import (
	"errors"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/status"
)

func TestTheAppsAddressIsNeverKeptAsTheUsersSetting(t *testing.T) {
	for _, connectsAgain := range []bool{false, true} {
		system := newSystem()
		proxy := newSystemProxy(t.TempDir(), system, 1)
		testkit.Check(t, proxy.take())
		found := system.proxies[""]
		system.proxies[""] = Proxy{Flags: useServer, Server: "other.test:1"}
		testkit.Check(t, proxy.restore())
		system.proxies[""] = found // the other program ends
		if connectsAgain {
			testkit.Check(t, proxy.take())
		}
		testkit.Check(t, proxy.restore())
		system.expect(t, usersOwn)
	}
}

func TestTheAppsAddressStaysIfTheUserTypedIt(t *testing.T) {
	system := newSystem()
	proxy := newSystemProxy(t.TempDir(), system, 1)
	typed := Proxy{Flags: useServer, Server: proxy.server}
	system.proxies[""] = typed
	testkit.Check(t, proxy.restore())
	system.expect(t, map[string]Proxy{"": typed, "PPPoE": usersOwn["PPPoE"]})
}

func TestWhatAnotherProgramAddsToTheSettingStays(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		system := newSystem()
		proxy := newSystemProxy(t.TempDir(), system, 1)
		testkit.Check(t, proxy.take())
		system.proxies["PPPoE"] = Proxy{useDirect | useServer | useScript, proxy.server, bypass + ";*.vpn.test", "http://vpn.test/proxy.pac"}
		if crashes {
			testkit.Check(t, proxy.take())
		}
		testkit.Check(t, proxy.restore())
		system.expect(t, map[string]Proxy{"": usersOwn[""], "PPPoE": {useDirect | useScript, "", "*.vpn.test", "http://vpn.test/proxy.pac"}})
	}
}

func TestOnlyConnectingTakesTheSettingFromAnotherProgram(t *testing.T) {
	link, system := newLink(t), newSystem()
	app, _ := start(t, t.TempDir(), system)
	testkit.Check(t, errors.Join(app.Change(t.Context(), status.AppChange{Link: link}), system.SetProxy("", Proxy{Flags: useServer, Server: "other.test:1"})))
	for _, change := range []status.AppChange{{PlainTCP: new(true)}, {NoDNSAdvice: new(true)}, {Link: link}, {On: new(true)}} {
		if testkit.Check(t, app.Change(t.Context(), change)); app.View().Displaced != (change.On == nil) {
			t.Errorf("after %+v the app is %+v", change, app.View())
		}
	}
}
