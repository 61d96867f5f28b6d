package dest

import (
	"bytes"
	"strings"
	"testing"
)

func TestParseGivesOneSpelling(t *testing.T) {
	for in, want := range map[string]string{
		"example.test:443":      "example.test:443",
		"192.0.2.1:0":           "192.0.2.1:0",
		"[::ffff:192.0.2.1]:80": "192.0.2.1:80",
		"[fe80::1%eth0]:80":     "[fe80::1]:80",
	} {
		a, err := Parse(in)
		if err != nil || a.String() != want {
			t.Errorf("Parse(%q) = %v, %v; want %s", in, a, err, want)
		}
		got, rest, err := Decode(append(a.Append(nil), "tail"...))
		if err != nil || got != a || string(rest) != "tail" {
			t.Errorf("%v decoded as %v, %q, %v", a, got, rest, err)
		}
	}
}

func TestParseRefuses(t *testing.T) {
	for _, in := range []string{"", "host", ":80", "host:http", "host:65536", "a b:1", "a\r\nb:1", strings.Repeat("a", 256) + ":1"} {
		if a, err := Parse(in); err == nil {
			t.Errorf("Parse(%q) = %v, want an error", in, a)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{1, 192, 0, 2, 1, 0, 80})
	f.Add([]byte("\x03\x09192.0.2.1\x00\x50more"))
	f.Add([]byte{3, 0, 0, 0})
	f.Fuzz(func(t *testing.T, b []byte) {
		a, rest, err := Decode(b)
		r := bytes.NewReader(b)
		read, readErr := Read(r)
		if (err == nil) != (readErr == nil) {
			t.Fatalf("Decode says %v, Read says %v", err, readErr)
		}
		if err != nil {
			return
		}
		if read != a || r.Len() != len(rest) {
			t.Fatalf("Decode gave %v and Read %v", a, read)
		}
		if again, _, err := Decode(a.Append(nil)); err != nil || again != a {
			t.Fatalf("%v came back as %v, %v", a, again, err)
		}
		if again, err := Parse(a.String()); err != nil || again != a {
			t.Fatalf("%v parsed as %v, %v", a, again, err)
		}
	})
}
