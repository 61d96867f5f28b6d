package setup

import "testing"

func TestAPastedDomainIsSpeltAsInACertificate(t *testing.T) {
	for text, want := range map[string]string{
		"WWW.Example.org.":          "www.example.org",
		" www.example.org\r":        "www.example.org",
		"\u200fwww.example.org":     "www.example.org",
		"https://www.example.org/":  "www.example.org",
		"Пример.рф":                 "xn--e1afmkfd.xn--p1ai",
		"203.0.113.1":               "203.0.113.1",
		"https://[2001:DB8:0::1]/":  "2001:db8::1",
		"":                          "",
		"localhost":                 "",
		"www.example.org:443":       "",
		"https://www.example.org/a": "",
		"*.example.org":             "",
		"www..example.org":          "",
		"-s.example.org":            "",
		"a;b.example.org":           "",
		"203.0.113":                 "",
	} {
		if got, err := ParseDomain(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
}
