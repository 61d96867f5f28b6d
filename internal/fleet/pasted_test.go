package fleet

import "testing"

func TestAnAddressIsFoundBehindAnotherURL(t *testing.T) {
	want := Address{"https://192.0.2.1:8443/", TicketOf([32]byte{1}, Account{ID: 5})}
	for _, prefix := range []string{"http://127.0.0.1:8000/", "https://panel.example/sub/", "panel.example/", "https://mail.example/v3/__", "https://mail.example/?u="} {
		if got, err := ParsePasted(prefix + want.String()); err != nil || *got.Address != want {
			t.Errorf("after %s: %v, %v", prefix, got.Address, err)
		}
	}
}

func TestClientsReadEveryBaseThatAnOperatorMaySet(t *testing.T) {
	ticket := TicketOf([32]byte{1}, Account{ID: 5})
	for typed, base := range map[string]string{
		"https://my_shop.example/":        "https://my_shop.example/",
		"https://a.example/да/":           "https://a.example/%D0%B4%D0%B0/",
		"https://a.example/%d0%b4%d0%b0/": "https://a.example/%D0%B4%D0%B0/",
		"https://a.example/a%20b,c/":      "https://a.example/a%20b,c/",
	} {
		if got, err := ParsePasted(typed + ticket.String()); err != nil || got.Address.Base != base || CheckAddressBase(base) != nil {
			t.Errorf("%s: %v, %v, %v", typed, got.Address, err, CheckAddressBase(base))
		}
	}
	for _, base := range []string{"https://a.example/a%2Fb/", "https://a.example/http:/", "https://a.example/1/2/3/4/5/6/7/8/9/", "https://me@a.example/"} {
		if CheckAddressBase(base) == nil {
			t.Errorf("%s was taken", base)
		}
	}
}
