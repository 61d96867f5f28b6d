package device

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
)

// searching returns a server on a machine that tries a name alone, and then under isp.test.
func searching(t *testing.T, byDefault rules.Action, ruleText string) *Server {
	s := &Server{Rules: &rules.Set{Default: byDefault}, Host: fakeHost{}, DNS: chosenResolver}
	testkit.Check(t, s.Rules.Read(strings.NewReader(ruleText)))
	return s
}

func expectExistence(t *testing.T, s *Server, want bool, names ...string) {
	t.Helper()
	for _, name := range names {
		reply, _ := s.answer(query(t, name+".", dnsmessage.TypeA), router)
		if exists := questionOf(reply).head.RCode != dnsmessage.RCodeNameError; exists != want {
			t.Errorf("%s exists: %v", name, exists)
		}
	}
}

func TestAnUnansweredNameDoesNotGoDirectUnderASearchDomain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := searching(t, rules.Tunnel, "direct isp.test\ndirect lan\ndirect ir\ndirect au")
		expectExistence(t, s, true, "secret.com", "git.corp")
		time.Sleep(time.Minute)
		expectExistence(t, s, false, "secret.com.isp.test", "git.corp.isp.test", "secret.com.lan", "secret.com.guest.ir")
		expectExistence(t, s, true, "printer.lan", "www.guest.ir", "www.isp.test", "secret.com.au", "secret.com.cdn.net")
		time.Sleep(searchLasts)
		expectExistence(t, s, true, "git.corp.isp.test")
	})
}

func TestATunnelledNameDoesNotGoDirectWhenTheListIsSearchedFirst(t *testing.T) {
	s := searching(t, rules.Tunnel, "direct isp.test\ndirect dev.isp.test\ndirect bank.com")
	expectExistence(t, s, false, "secret.com.isp.test", "www.secret.co.za.isp.test", "me.github.io.isp.test", "secret.example.isp.test")
	expectExistence(t, s, true, "www.isp.test", "smtp.mail.isp.test", "api.dev.isp.test", "bank.com.isp.test", "api.live.bank.com")

	s = searching(t, rules.Direct, "tunnel secret.com\ntunnel hk\nblock ads.com")
	expectExistence(t, s, false, "secret.com.isp.test", "news.hk.isp.test", "www.secret.com.guest", "secret.com.svc.cluster", "ads.com.guest")
	expectExistence(t, s, true, "other.com.isp.test", "secret.com.au", "cdn.hk.shop.net")
}

func TestAGuestsOwnSearchDomainRevealsNoName(t *testing.T) {
	testkit.KnownIssue(t, "with --tun, a guest that tries its search domain first, where that goes direct, can reveal a tunnelled name")
	expectExistence(t, searching(t, rules.Tunnel, "direct ir"), false, "secret.live.guest.ir")
	expectExistence(t, searching(t, rules.Tunnel, "direct isp.test"), false, "secret.live.isp.test")
	expectExistence(t, searching(t, rules.Direct, "tunnel secret.com\nblock ads.com"), false, "www.secret.com.guest.net", "ads.com.guest.net")
}

func TestADenialLeadsToNoDirectDomain(t *testing.T) {
	for _, first := range []string{"isp.test", "lan", "default.svc.cluster.local", "blocked.net"} {
		synctest.Test(t, func(t *testing.T) {
			s := searching(t, rules.Tunnel, "direct isp.test\ndirect ir\ndirect au\ndirect corp\nblock blocked.net")
			for _, domain := range []string{first, "guest.ir", "guest.ir", "corp", "other.ir"} {
				expectExistence(t, s, false, "www.secret.com."+domain)
				time.Sleep(searchFollows / 2)
			}
			expectExistence(t, s, true, "www.secret.com.au", "www.secret.shop.ir")
			time.Sleep(searchFollows)
			expectExistence(t, s, true, "www.secret.com.cdn.ir", "www.secret.com")
		})
	}
}

func TestAResolversFailureLeadsToNoDirectDomain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, failed := range []string{"secret.com.", "secret.com.other.net."} {
			q := questionOf(query(t, failed, dnsmessage.TypeA))
			for _, code := range []dnsmessage.RCode{dnsmessage.RCodeNameError, dnsmessage.RCodeServerFailure, dnsmessage.RCodeSuccess} {
				s := searching(t, rules.Tunnel, "direct ir")
				s.vet(q.reply(code))
				expectExistence(t, s, false, "secret.com.guest.ir")
			}
			s := searching(t, rules.Tunnel, "direct ir")
			s.vet(q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AResource{A: [4]byte{192, 0, 2, 1}}))
			expectExistence(t, s, true, "secret.com.cdn.ir")
		}
	})
}

func TestRetriesKeepNoDirectNameDenied(t *testing.T) {
	for _, names := range [][]string{{"shop.com.cdn.ir"}, {"shop.com.cdn.ir", "shop.com.img.ir"}, {"shop.com.eu.org.cdn.ir"}} {
		synctest.Test(t, func(t *testing.T) {
			s := searching(t, rules.Tunnel, "direct ir")
			expectExistence(t, s, false, "shop.com.lan")
			for range triesLast / time.Second {
				expectExistence(t, s, false, names...)
				time.Sleep(time.Second)
			}
			expectExistence(t, s, true, names...)
			expectExistence(t, s, false, "shop.com.lan", "shop.com.guest.ir")
		})
	}
}

func TestASearchEndsAtTheNameItself(t *testing.T) {
	s := searching(t, rules.Tunnel, "direct ir")
	for _, name := range []string{"shop.com.cdn.ir", "db.prod.corp.ir"} {
		expectExistence(t, s, false, name+".lan")
		expectExistence(t, s, true, name)
	}
	expectExistence(t, s, true, "db.prod.other.ir")
}

func TestHostsTwoLabelsUnderTheSearchDomainExist(t *testing.T) {
	s := searching(t, rules.Tunnel, "direct isp.test")
	expectExistence(t, s, true, "db.prod.isp.test", "db.us.isp.test", "db.internal.isp.test", "db.staging")
	short := questionOf(query(t, "db.staging.", dnsmessage.TypeA))
	s.vet(short.reply(dnsmessage.RCodeServerFailure))
	expectExistence(t, s, false, "db.staging.isp.test")
	s.vet(short.reply(dnsmessage.RCodeNameError))
	expectExistence(t, s, true, "db.staging.isp.test")
}

func TestADeniedNameLeadsToNoOtherHost(t *testing.T) {
	s := searching(t, rules.Tunnel, "direct isp.test")
	expectExistence(t, s, false, "db.com.isp.test", "db.com.isp.test.isp.test", "db.com.isp.test.other.test")
}

func TestADirectNameMayBeginWithATunnelledOne(t *testing.T) {
	expectExistence(t, searching(t, rules.Tunnel, "direct np"), true, "shop.com", "shop.com.np")
	expectExistence(t, searching(t, rules.Direct, "tunnel search.com"), true, "www.search.com", "www.search.com.np", "www.search.com.kh", "www.search.com.cdn.net")
}
