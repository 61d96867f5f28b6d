package httpproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func crlf(text string) string { return strings.ReplaceAll(text, "|", "\r\n") }

func TestChunksArePassedOnAsWritten(t *testing.T) {
	for name, tc := range map[string]struct{ codings, body string }{
		"long trailer":    {"chunked", "2|ok|0|Timing: " + strings.Repeat("a", 3000) + "||"},
		"signed chunks":   {"chunked", strings.Repeat("1;signature="+strings.Repeat("0", 64)+"|x|", 500) + "0;signature=0||"},
		"second coding":   {"gzip, chunked", "2|ok|0||"},
		"loose sizes":     {"chunked", "2 ; a=b|ok|00000000000000002|ok|0||"},
		"trailer's order": {"chunked", "2|ok|0|x-z: 2|x-a: 1||"},
	} {
		t.Run(name, func(t *testing.T) {
			rest := crlf("Transfer-Encoding: " + tc.codings + "||" + tc.body)
			host := fmt.Sprint("origin.test:", ft.Serve(t, func(_ context.Context, c *front.Conn) {
				got := make([]byte, len(crlf("PUT / HTTP/1.1|Host: origin.test:"+fmt.Sprint(c.LocalAddr())[len("127.0.0.1:"):]+"|"))+len(rest))
				if _, err := io.ReadFull(c, got); err != nil || !strings.HasSuffix(string(got), rest) {
					t.Errorf("the server read %.200q, %v", got, err)
				}
				fmt.Fprint(c, "HTTP/1.1 200 OK\r\n", rest)
				c.Dismiss()
			}))
			c := ft.Dial(t, start(t, ""))
			ft.Send(t, c, "PUT http://"+host+"/ HTTP/1.1\r\n"+rest)
			ft.Expect(t, c, "HTTP/1.1 200 OK\r\n"+rest)
		})
	}
}

func TestPartOfAChunkIsPassedOnAtOnce(t *testing.T) {
	for _, part := range []string{"10000|hello", "2|ok|1", "2|ok|0|"} {
		const head = "HTTP/1.1 200 OK|Transfer-Encoding: chunked||"
		host := script(t, func(_ context.Context, c *front.Conn) { fmt.Fprint(c, crlf(head+part)); _ = c.WaitClosed() })
		c := ft.Dial(t, start(t, ""))
		ft.Send(t, c, "GET http://"+host+"/ HTTP/1.1\r\n\r\n")
		ft.Expect(t, c, crlf(head+strings.TrimRight(strings.TrimSuffix(part, "0|"), "1")))
	}
}

func TestChunksThatCouldBeMisreadAreRefused(t *testing.T) {
	for _, text := range []string{"2\nok|0||", "2|okay|0||", "+2|ok|0||", "0x2|ok|0||", " 2|ok|0||", "2;a\rb|ok|0||", "||", "8000000000000000|", "0|a b: c||", "0| ||", "2|o", "2|ok|0|"} {
		b := newBody(newReader(textStream{Reader: strings.NewReader(crlf(text))}), inChunks)
		if _, err := io.ReadAll(b); err == nil || errors.Is(err, io.EOF) || b.exhausted.Load() {
			t.Errorf("%q: %v", text, err)
		}
	}
}

// FuzzChunks checks that how a body is split changes nothing, and that what is
// passed on has the same end.
func FuzzChunks(f *testing.F) {
	f.Add(crlf("2;a=b|ok|0|Sum: 1||next"))
	f.Fuzz(func(t *testing.T, text string) {
		read := func(r io.Reader) (string, error) {
			got, err := io.ReadAll(newBody(newReader(textStream{Reader: r}), inChunks))
			return string(got), err
		}
		whole, err := read(strings.NewReader(text))
		if err != nil || len(text) > maxHead/2 {
			return
		}
		if split, err := read(iotest.OneByteReader(strings.NewReader(text))); split != whole || err != nil {
			t.Fatalf("%q, and in pieces %q, %v", whole, split, err)
		}
		if again, err := read(strings.NewReader(whole + "next")); again != whole || err != nil {
			t.Fatalf("%q went on as %q, %v", whole, again, err)
		}
	})
}

func TestMalformedAnswersAreNotPassedOn(t *testing.T) {
	for _, answer := range []string{"HTTP/1.1 099 Odd||", "HTTP/1.1 200 OK| |Content-Length: 0||", "HTTP/1.1 200 OK|Transfer-Encoding: chunked, chunked||", "HTTP/1.1 200 OK|Transfer-Encoding: ,|Content-Length: 0||"} {
		host := script(t, func(_ context.Context, c *front.Conn) { fmt.Fprint(c, crlf(answer)); c.Dismiss() })
		c := ft.Dial(t, start(t, ""))
		ft.Send(t, c, "GET http://"+host+"/ HTTP/1.1\r\n\r\n")
		ft.Expect(t, c, "HTTP/1.1 502 ")
	}
}

func TestLooseAnswersAreTidied(t *testing.T) {
	for answer, want := range map[string]string{
		"HTTP/1.1 200 OK|Transfer-Encoding: , chunked,||0||": "HTTP/1.1 200 OK|Transfer-Encoding: chunked||0||",
		"HTTP/1.1 204 Done\rSet-Cookie: a=b||":               "HTTP/1.1 204 Done Set-Cookie: a=b||",
	} {
		host := script(t, func(_ context.Context, c *front.Conn) { fmt.Fprint(c, crlf(answer)); c.Dismiss() })
		c := ft.Dial(t, start(t, ""))
		ft.Send(t, c, "GET http://"+host+"/ HTTP/1.1\r\n\r\n")
		ft.Expect(t, c, crlf(want))
	}
}

func TestAnUpgradeMayBeGrantedBeforeTheBodyEnds(t *testing.T) {
	const switched = "HTTP/1.1 101 Switching Protocols|Connection: Upgrade|Upgrade: x||"
	host := script(t, func(ctx context.Context, c *front.Conn) { fmt.Fprint(c, crlf(switched)); ft.Echo(ctx, c) })
	c := ft.Dial(t, start(t, ""))
	ft.Send(t, c, crlf("PUT http://"+host+"/ HTTP/1.1|Connection: upgrade|Upgrade: x|Content-Length: 4||"))
	ft.Expect(t, c, crlf(switched))
	ft.Send(t, c, "body and more")
	ft.Expect(t, c, "body and more")
}
