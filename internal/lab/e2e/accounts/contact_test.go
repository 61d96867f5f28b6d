//go:build unix

package accounts

import (
	"encoding/json"
	"runtime"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/service/api"
	"larchway.example/larchway/internal/lab/shop"
)

func (r *rig) contact(name string) api.Contact {
	return get[api.Contact](r, "/api/user/"+name+"/contact")
}

func TestAnOperatorSeesWhyAUserCannotConnect(t *testing.T) {
	h := newRig(t).withPages()
	ada := h.ok("POST /api/user", shop.Fields{"username": "ada", "devices": 1})
	if c := h.contact("ada"); c.LastContact != nil || c.LastRefusal != nil || len(c.Devices) > 0 || c.Partial {
		t.Errorf("before any use: %+v", c)
	}

	began := time.Now()
	h.connect(ada.Links[0]).works()
	c := h.contact("ada")
	if c.LastContact == nil || c.LastContact.Before(began) || c.LastRefusal != nil || len(c.Devices) != 1 || !strings.HasSuffix(c.Client, " "+runtime.GOOS) || c.Devices[0].Client != c.Client {
		t.Errorf("with one device: %+v", c)
	}

	h.connect(ada.Links[0]).refusedAs("other devices")
	if c = h.contact("ada"); c.LastRefusal == nil || !c.LastRefusal.AtLimit || len(c.Devices) != 1 {
		t.Errorf("with a device too many: %+v", c)
	}
	h.shows(ada.SubscriptionURL, "is active", "too many devices")
	shown := h.operate("user show --name ada")
	for _, want := range []string{"active", "1 of 1", "in use on other devices", c.Client} {
		if !strings.Contains(shown, want) {
			t.Errorf("the command lacks %q:\n%s", want, shown)
		}
	}

	h.ok("PUT /api/user/ada", shop.Fields{"status": "disabled"})
	h.await("the suspension to be the last refusal", func() bool {
		var shown struct{ Contact api.Contact }
		testkit.Check(t, json.Unmarshal([]byte(h.operate("user show --json --name ada")), &shown))
		return strings.Contains(shown.Contact.LastRefusal.Reason, "suspended") && len(shown.Contact.Devices) == 0
	})
	h.bed.Exits[0].Kill()
	if c = h.contact("ada"); !c.Partial {
		t.Errorf("with an exit down: %+v", c)
	}
}

func TestAnAccountOnHoldIsNotShownAsEndless(t *testing.T) {
	r := newRig(t)
	r.serve(r.bed.Net)
	r.ok("POST /api/user", shop.Fields{"username": "ada", "status": "on_hold", "on_hold_expire_duration": 45 * 24 * 3600})
	if shown := r.operate("user show --name ada"); !strings.Contains(shown, "45 days after its first use") {
		t.Error(shown)
	}
}
