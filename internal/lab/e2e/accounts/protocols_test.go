//go:build unix

package accounts

import (
	"encoding/json"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/shop"
)

func fieldsOf(t *testing.T, text string) (fields shop.Fields) {
	testkit.Check(t, json.Unmarshal([]byte(text), &fields))
	return fields
}

func TestProxiesAndInboundsAreKeptAndNoneThatWouldShutSomebodyOutIsTaken(t *testing.T) {
	const id, other = "35e4e39c-7d5c-4f4b-8b71-558e4f37ff53", "aaaaaaaa-aaaa-4aaa-8aaa-aaaaaaaaaaaa"
	r := newRig(t)
	r.serve(r.bed.Net)
	choice := func(name string) string {
		u := r.ok("GET /api/user/"+name, nil)
		return string(testkit.Must(json.Marshal([]any{u.Proxies, u.Inbounds, u.ExcludedInbounds})))
	}
	ada := r.ok("POST /api/user", fieldsOf(t, `{"username": "ada", "proxies": {"vless": {"id": "`+id+`", "flow": "xtls-rprx-vision"}, "trojan": {}},
		"inbounds": {"vless": ["VLESS TCP REALITY"], "trojan": [], "vmess": ["VMess TCP"]}}`))
	password := ada.Proxies["trojan"].Password
	sold := `[{"trojan":{"password":"` + password + `","flow":""},"vless":{"id":"` + id + `","flow":"xtls-rprx-vision"}},` +
		`{"trojan":["Larchway trojan"],"vless":["VLESS TCP REALITY"]},{"trojan":[],"vless":[]}]`
	if got := choice("ada"); got != sold || password == "" {
		t.Fatalf("it was sold with %s", got)
	}

	for _, same := range []shop.Fields{
		{"proxies": shop.Fields{}, "inbounds": nil, "excluded_inbounds": shop.Fields{"vless": []string{"VLESS TCP REALITY"}}},
		{"proxies": ada.Proxies, "inbounds": ada.Inbounds},
		fieldsOf(t, `{"proxies": {"vless": {"flow": "xtls-rprx-vision"}, "trojan": {}}}`),
	} {
		if link := r.ok("PUT /api/user/ada", same).Links[0]; link != ada.Links[0] || choice("ada") != sold {
			t.Errorf("%v has changed the link, or left %s", same, choice("ada"))
		}
	}
	newID := `"proxies": {"vless": {"id": "` + other + `"}}`
	for _, bad := range []string{
		newID, `"proxies": {"trojan": {"password": "new"}}`, `"inbounds": {"vless": [], "trojan": []}`,
		`"proxies": {"vless": {}}, "inbounds": {"vless": []}`, `"proxies": {"wireguard": {}}`, `"inbounds": {"vless": "all"}`,
		`"inbounds": {"vless": ["` + strings.Repeat("x", 5000) + `"]}`,
	} {
		r.expect(422, "PUT /api/user/ada", fieldsOf(t, `{"expire": 4000000000, `+bad+`}`))
	}
	if r.ok("GET /api/user/ada", nil).Expire != nil || choice("ada") != sold {
		t.Error("a request that was refused has changed something")
	}
	if got := r.ok("PUT /api/user/ada", fieldsOf(t, `{"inbounds": {"trojan": []}}`)); len(got.Inbounds["trojan"]) != 0 || len(got.ExcludedInbounds["trojan"]) != 1 {
		t.Errorf("without one protocol's inbounds, it has %s", choice("ada"))
	}

	if got := r.ok("POST /api/user/ada/revoke_sub", nil).Proxies; got["vless"].ID == id || got["trojan"].Password == password {
		t.Errorf("with a new link, it has %s", choice("ada"))
	}
	if got := r.ok("PUT /api/user/ada", fieldsOf(t, "{"+newID+"}")).Proxies; got["vless"].ID != other || len(got) != 1 {
		t.Errorf("with a new link and id, it has %s", choice("ada"))
	}

	r.operate("user add --name bob")
	r.expect(422, "PUT /api/user/bob", fieldsOf(t, `{"inbounds": {"vless": []}}`))
	if got := r.ok("PUT /api/user/bob", fieldsOf(t, "{"+newID+"}")).Proxies; got["vless"].ID != other {
		t.Errorf("an account that had no proxies has %s", choice("bob"))
	}
}
