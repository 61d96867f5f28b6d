package android

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/phone"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// The exits deny the origin, so a fetch succeeds only if it goes direct.
func TestOneTapSendsDomesticSitesDirect(t *testing.T) {
	t.Parallel()
	a := install(t, "clean", "").connect()
	origin, list := a.bed.OriginHost.Addr.String(), filepath.Join(a.dir, "list")
	a.facts.Resolvers = []string{origin}
	a.send(phone.Request{Facts: &a.facts})
	testkit.Check(t, os.WriteFile(list, []byte("site.test"), 0o600))
	testkit.Must(a.bed.Operate(t.Context(), "fleet", "domestic", a.bed.Net, "--file", list))
	testkit.Must(a.bed.Operate(t.Context(), "fleet", "deny", a.bed.Net, "--add", origin))
	user := a.user()

	files := 0
	testkit.Eventually(t, "the user sees the list", func() bool {
		a.send(phone.Request{ShowDomestic: true})
		files++
		screen := a.await("the file", func(s phone.Screen) bool { return s.DomesticFiles == files })
		return strings.HasSuffix(string(testkit.Must(os.ReadFile(screen.DomesticFile))), "\nsite.test\n")
	})
	testkit.Eventually(t, "the site is tunnelled, and so denied", func() bool { return user.Fetch(t.Context()) != nil })

	isOn := func(s phone.Screen) bool { return s.Domestic && strings.Contains(s.DomesticLine, "1 names") }
	a.send(phone.Request{Domestic: new(true)})
	a.await("the switch", isOn)
	a.works(user)
	a.core.Kill()
	a.start()
	a.await("the stored switch", isOn)
	a.works(user)

	a.send(phone.Request{Domestic: new(false)})
	a.await("the switch", func(s phone.Screen) bool { return !s.Domestic })
	if user.Fetch(t.Context()) == nil {
		t.Error("the site still goes direct")
	}
}

func TestPlainTCPStartsANewSessionAndIsRemembered(t *testing.T) {
	t.Parallel()
	a := install(t, "clean", "").connect()
	isOn := func(s phone.Screen) bool { return s.PlainTCP }
	a.send(phone.Request{PlainTCP: new(true)})
	a.await("the switch", isOn)
	a.works(a.user())
	testkit.Eventually(t, "there is a second session", func() bool { return a.count(report.SessionStarted) == 2 })
	a.core.Kill()
	a.start()
	a.await("the stored switch", isOn)
}

func TestPlainTCPStopsRelaysAcknowledgingHoles(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var holes bedtest.Holes
	a := installOn(t, bedtest.HolesProfile, testbed.NetworkConfig{Relays: 2, Phones: true, OnEvent: holes.Note}, "")
	bedtest.StartHelpers(t, a.bed)
	a.send(phone.Request{PlainTCP: new(true)})
	if holes.AreAcknowledged(t, a.account.Host, a.connect().user()) {
		t.Error("a relay acknowledges what was lost")
	}
}
