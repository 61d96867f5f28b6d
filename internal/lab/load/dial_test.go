package load

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// scripted is a proxy that expects and sends fixed bytes in turn.
func scripted(t *testing.T, script ...string) Dialer {
	return func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		t.Cleanup(func() { far.Close() })
		go func() {
			for i := 0; i < len(script); i += 2 {
				got := make([]byte, 1000)
				n, _ := far.Read(got)
				if !strings.HasPrefix(string(got[:n]), script[i]) {
					t.Errorf("the proxy got %q, want %q", got[:n], script[i])
				}
				_, _ = io.WriteString(far, script[i+1])
			}
		}()
		return near, nil
	}
}

func TestProxyHandshakes(t *testing.T) {
	const hello, welcome, bound = "\x05\x01\x00", "\x05\x00", "\x01\x00\x00\x00\x00\x00\x00"
	const connect = "\x05\x01\x00\x03\x06a.test\x00\x50"
	for want, dial := range map[string]Dialer{
		"<nil>":          SOCKS5("p:1", scripted(t, hello, welcome, connect, "\x05\x00\x00"+bound)),
		"code 5":         SOCKS5("p:1", scripted(t, hello, welcome, connect, "\x05\x05\x00"+bound)),
		"does not speak": SOCKS5("p:1", scripted(t, hello, "HTTP/1.1 400")),
		"nil":            HTTPConnect("p:1", scripted(t, "CONNECT a.test:80 HTTP/1.1", "HTTP/1.1 200 OK\r\n\r\n")),
		"502":            HTTPConnect("p:1", scripted(t, "CONNECT", "HTTP/1.1 502 Bad Gateway\r\n\r\n")),
	} {
		got := "<nil>"
		if _, err := dial(t.Context(), "tcp", "a.test:80"); err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := SOCKS5("p:1", scripted(t))(ctx, "tcp", "a.test:80"); err == nil {
		t.Error("a silent proxy was accepted")
	}
}

func TestAssociationUsesTheProxysHostForAZeroAddress(t *testing.T) {
	const header = "\x00\x00\x00\x01\xc0\x00\x02\x01\x00\x35"
	control := scripted(t, "\x05\x01\x00", "\x05\x00", "\x05\x03\x00", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x07")
	datagrams := scripted(t, header+"ping", header+"pong")
	conn, err := SOCKS5("p:1", func(ctx context.Context, network, addr string) (net.Conn, error) {
		if network == "udp" && addr == "p:7" {
			return datagrams(ctx, network, addr)
		}
		return control(ctx, network, addr)
	})(t.Context(), "udp", "192.0.2.1:53")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "ping")
	got := make([]byte, 10)
	if n, err := conn.Read(got); string(got[:n]) != "pong" {
		t.Errorf("read %q, %v", got[:n], err)
	}
}

func TestParseProxy(t *testing.T) {
	for s, ok := range map[string]bool{
		"direct": true, "127.0.0.1:1080": true, "localhost:1": true, "socks5://[::1]:1": true, "http://h:1": true,
		"": false, "h": false, "ftp://h:1": false, "socks5://u:p@h:1": false,
	} {
		if _, err := ParseProxy(s); (err == nil) != ok {
			t.Errorf("%q: %v", s, err)
		}
	}
}

func FuzzReadSOCKSAddr(f *testing.F) {
	for _, addr := range []string{"192.0.2.1:80", "[2001:db8::1]:80", "a.test:80"} {
		b, _ := encodeSOCKSAddr(addr)
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		r := bytes.NewBuffer(b)
		if _, port, err := readSOCKSAddr(r); err == nil && b[len(b)-r.Len()-1] != byte(port) {
			t.Errorf("%x: port %d", b, port)
		}
	})
}

func FuzzParseProxy(f *testing.F) {
	f.Add("socks5://127.0.0.1:1080")
	f.Add("[::1]:1080")
	f.Fuzz(func(t *testing.T, text string) {
		if dial, err := ParseProxy(text); (dial == nil) == (err == nil) {
			t.Errorf("%q gave both or neither of a dialer and an error: %v", text, err)
		}
	})
}
