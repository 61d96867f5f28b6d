package httpproxy

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func start(t *testing.T, password front.Password) uint16 {
	return ft.Serve(t, (&Server{Network: &ft.Network{}, Password: password}).Serve)
}

// script starts a destination that reads a request's head and then runs f.
func script(t *testing.T, f front.Handler) string {
	return fmt.Sprint("origin.test:", ft.Serve(t, func(ctx context.Context, c *front.Conn) {
		if _, err := http.ReadRequest(bufio.NewReader(c)); err == nil {
			f(ctx, c)
		}
	}))
}

func TestRequestsShareAConnectionAndKeepTheirMeaning(t *testing.T) {
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Trailer", "Sum")
		fmt.Fprintf(w, "%s %s %s %s%s", r.Method, r.RequestURI, body, r.Header.Get("Proxy-Authorization"), r.Header.Get("Hop"))
		w.Header().Set("Sum", "42")
	}))
	defer origin.Close()
	c := ft.Dial(t, start(t, "secret")) // an http.Transport gives a connection up if its own writer is 50 ms late
	in := bufio.NewReader(c)

	for _, tc := range []struct {
		method string
		body   io.Reader
		expect bool
		want   string
	}{
		{"GET", nil, false, "GET /a%2Fb?q=1  "},
		{"HEAD", nil, false, ""},
		{"POST", strings.NewReader("sized"), false, "POST /a%2Fb?q=1 sized "},
		{"PUT", io.MultiReader(strings.NewReader("chunked")), false, "PUT /a%2Fb?q=1 chunked "},
		{"POST", strings.NewReader("asked for"), true, "POST /a%2Fb?q=1 asked for "},
	} {
		req, err := http.NewRequest(tc.method, origin.URL+"/a%2Fb?q=1", tc.body)
		testkit.Check(t, err)
		req.Header.Set("Connection", "Hop")
		req.Header.Set("Hop", "private")
		if tc.expect {
			req.Header.Set("Expect", "100-continue")
			req.Body = io.NopCloser(io.MultiReader(continued{t, in}, req.Body))
		}
		req.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("any:secret")))
		testkit.Check(t, req.WriteProxy(c))
		resp, err := http.ReadResponse(in, req)
		testkit.Check(t, err)
		got, err := io.ReadAll(resp.Body)
		if string(got) != tc.want || err != nil || tc.method != "HEAD" && resp.Trailer.Get("Sum") != "42" {
			t.Errorf("%s: got %q, %v, trailer %v; want %q", tc.method, got, err, resp.Trailer, tc.want)
		}
		if resp.Close {
			t.Fatalf("%s: the answer ends the connection", tc.method)
		}
	}
}

// continued is the empty start of a body, which waits to be asked for.
type continued struct {
	t  *testing.T
	in io.Reader
}

func (c continued) Read([]byte) (int, error) {
	ft.Expect(c.t, c.in, "HTTP/1.1 100 Continue\r\n\r\n")
	return 0, io.EOF
}

// In these texts | ends a line, and HOST is the destination.
func TestMessagesArePassedOnAsWritten(t *testing.T) {
	const (
		get, got = "GET http://HOST/ HTTP/1.1|Host: x||", "GET / HTTP/1.1|Host: HOST||"
		empty    = "HTTP/1.1 204 No Content||"
		refused  = "HTTP/1.1 502 "
	)
	for name, tc := range map[string]struct{ request, forwarded, response, returned string }{
		"order and spelling": {
			"GET http://HOST/ HTTP/1.1|host: x|Z: 1|SOAPAction: 2|Pragma: no-cache|z: 3|Proxy-Connection: keep-alive||",
			"GET / HTTP/1.1|host: HOST|Z: 1|SOAPAction: 2|Pragma: no-cache|z: 3||",
			"HTTP/1.0 304 Same|ETag: 1|Content-Length: 9||", "HTTP/1.1 304 Same|ETag: 1|Content-Length: 9||",
		},
		"odd path":     {"GET http://HOST/a%2Fb{é}?^ HTTP/1.1||", "GET /a%2Fb{é}?^ HTTP/1.1|", empty, empty},
		"bare percent": {"GET http://HOST/100% HTTP/1.1||", "GET /100% HTTP/1.1|", empty, empty},
		"query alone":  {"GET http://HOST?u=http://a/ HTTP/1.1||", "GET /?u=http://a/ HTTP/1.1|", empty, empty},
		"whole server": {"OPTIONS http://HOST HTTP/1.1|Max-Forwards: 2||", "OPTIONS * HTTP/1.1|Max-Forwards: 1|", empty, empty},
		"empty line":   {"|" + get, got, empty, empty},
		"no reason":    {get, got, "HTTP/1.1 204||", "HTTP/1.1 204 ||"},
		"hop by hop":   {get, got, "HTTP/1.1 204 OK|Connection: close, Hop|Hop: 1||", "HTTP/1.1 204 OK||"},
		"loose fields": {get, got, "HTTP/1.1 200 OK|Content-Length : 2|A: b|  c||ok", "HTTP/1.1 200 OK|Content-Length: 2|A: b c||ok"},
		"both framings up": {
			"PUT http://HOST/ HTTP/1.1|Host: x|Content-Length: 1|Transfer-Encoding: chunked||2|ok|0||",
			"PUT / HTTP/1.1|Host: HOST|Connection: close|Transfer-Encoding: chunked||2|ok|0||",
			empty, "HTTP/1.1 204 No Content|Connection: close||",
		},
		"both framings down": {
			get, got, "HTTP/1.1 200 OK|Content-Length: 1|Connection: Hop|Transfer-Encoding: chunked||2|ok|0|Hop: 1|Sum: 2||",
			"HTTP/1.1 200 OK|Transfer-Encoding: chunked||2|ok|0|Sum: 2||",
		},
		"a length twice": {
			"PUT http://HOST/ HTTP/1.1|Host: x|Content-Length: 2,2||ok", "PUT / HTTP/1.1|Host: HOST|Content-Length: 2||ok",
			"HTTP/1.1 200 OK|content-length: 2, 2|Content-Length: 2||ok", "HTTP/1.1 200 OK|content-length: 2||ok",
		},
		"a loose length twice":  {get, got, "HTTP/1.1 200 OK|Content-Length : 2|Content-Length: 2||ok", "HTTP/1.1 200 OK|Content-Length: 2||ok"},
		"two lengths":           {get, got, "HTTP/1.1 200 OK|Content-Length: 2, 3||ok", refused},
		"identity":              {get, got, "HTTP/1.1 200 OK|Transfer-Encoding: identity||ok", "HTTP/1.1 200 OK|Transfer-Encoding: chunked||2|ok|"},
		"identity and a length": {get, got, "HTTP/1.1 200 OK|Transfer-Encoding: identity|Content-Length: 2||ok", refused},
		"early hints":           {get, got, "HTTP/1.1 103 Hints|Link: a||" + empty, "HTTP/1.1 103 Hints|Link: a||" + empty},
		"chunks in HTTP/1.0":    {get, got, "HTTP/1.0 200 OK|Transfer-Encoding: chunked||2|ok|0||", refused},
		"unasked upgrade":       {get, got, "HTTP/1.1 101 Now|Connection: upgrade|Upgrade: x||", refused},
		"upgrade in HTTP/1.0":   {"GET http://HOST/ HTTP/1.0|Host: x|Connection: upgrade|Upgrade: x||", "GET / HTTP/1.1|Host: HOST|Connection: close||", empty, "HTTP/1.1 204"},
	} {
		t.Run(name, func(t *testing.T) {
			l := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			defer l.Close()
			testkit.Check(t, l.(*net.TCPListener).SetDeadline(time.Now().Add(ft.Timeout)))
			expand := strings.NewReplacer("|", "\r\n", "HOST", l.Addr().String()).Replace
			c := ft.Dial(t, start(t, ""))
			ft.Send(t, c, expand(tc.request))
			server, err := l.Accept()
			testkit.Check(t, err)
			defer server.Close()
			testkit.Check(t, server.SetDeadline(time.Now().Add(ft.Timeout)))
			ft.Expect(t, server, expand(tc.forwarded))
			ft.Send(t, server, expand(tc.response))
			ft.Expect(t, c, expand(tc.returned))
		})
	}
}

func TestCutBodyNeverLooksComplete(t *testing.T) {
	port := start(t, "")
	for _, version := range []string{"1.0", "1.1"} {
		for _, tc := range []struct {
			rest       string
			fin, whole bool
		}{
			{"\r\npart", true, true},
			{"\r\npart", false, false},
			{"Content-Length: 9\r\n\r\npart", true, false},
			{"Transfer-Encoding: chunked\r\n\r\n4\r\npart\r\n", true, false},
		} {
			host := script(t, func(ctx context.Context, c *front.Conn) {
				fmt.Fprint(c, "HTTP/1.1 200 OK\r\n", tc.rest)
				if c.Drain(ctx); tc.fin {
					c.Close()
				}
			})
			c := ft.Dial(t, port)
			ft.Send(t, c, "GET http://"+host+"/ HTTP/"+version+"\r\n\r\n")
			resp, err := http.ReadResponse(bufio.NewReader(c), nil)
			testkit.Check(t, err)
			if body, err := io.ReadAll(resp.Body); string(body) != "part" || (err == nil) != tc.whole {
				t.Errorf("HTTP/%s, %+v: read %q, %v", version, tc, body, err)
			}
		}
	}
}

func TestConnectAndUpgradeKeepEarlyBytes(t *testing.T) {
	port := start(t, "")
	c := ft.Dial(t, port)
	ft.Send(t, c, fmt.Sprintf("CONNECT origin.test:%d HTTP/1.1\r\n\r\nearly", ft.Serve(t, ft.Echo)))
	ft.Expect(t, c, "HTTP/1.1 200 Connection established\r\n\r\nearly")

	const switched = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\nhello"
	host := script(t, func(ctx context.Context, c *front.Conn) { fmt.Fprint(c, switched); ft.Echo(ctx, c) })
	c = ft.Dial(t, port)
	ft.Send(t, c, "GET http://"+host+"/ HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\r\nearly")
	ft.Expect(t, c, switched+"early")
	testkit.Check(t, c.CloseWrite())
	_, err := io.ReadAll(c)
	testkit.Check(t, err)
}

func TestCancelledRequestReachesTheDestination(t *testing.T) {
	for _, linger := range []int{0, -1} {
		step := make(chan bool, 2)
		host := script(t, func(_ context.Context, c *front.Conn) {
			step <- true
			_, _ = io.ReadAll(c)
			step <- true
		})
		c := ft.Dial(t, start(t, ""))
		ft.Send(t, c, "GET http://"+host+"/long-poll HTTP/1.1\r\n\r\n")
		testkit.Receive(t, step)
		testkit.Check(t, c.SetLinger(linger))
		c.Close()
		testkit.Receive(t, step)
	}
}

func TestRefusals(t *testing.T) {
	silent := script(t, func(context.Context, *front.Conn) {})
	early := script(t, func(_ context.Context, c *front.Conn) {
		fmt.Fprint(c, "HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n")
		c.Dismiss()
	})
	for _, tc := range []struct {
		password front.Password
		request  string
		want     int
	}{
		{"secret", "CONNECT origin.test:443 HTTP/1.1", 407},
		{"secret", "GET http://origin.test/ HTTP/1.1\r\nProxy-Authorization: Basic dTp3cm9uZw==", 407},
		{"", "CONNECT origin.test HTTP/1.1", 400},
		{"", "GET https://origin.test/ HTTP/1.1", 400},
		{"", "GET / HTTP/1.1", 400},
		{"", "NONSENSE", 400},
		{"", "CONNECT origin.test:0 HTTP/1.1", 400},
		{"", "GET http://origin.test/ HTTP/1.1\r\nAccept : x", 400},
		{"", "GET http://origin.test/a\rb HTTP/1.1", 400},
		{"", "POST http://origin.test/ HTTP/1.0\r\nTransfer-Encoding: chunked", 400},
		{"", "TRACE http://origin.test/ HTTP/1.1\r\nMax-Forwards: 0", 501},
		{"", "GET http://origin.test/ HTTP/1.1\r\nBig: " + strings.Repeat("x", 2*maxHead), 400},
		{"", "GET http://" + silent + "/ HTTP/1.1", 502},
		{"", "PUT http://" + early + "/ HTTP/1.1\r\nContent-Length: 999999", 413},
	} {
		c := ft.Dial(t, start(t, tc.password))
		ft.Send(t, c, tc.request+"\r\n\r\n")
		got, err := io.ReadAll(c)
		if !strings.HasPrefix(string(got), fmt.Sprint("HTTP/1.1 ", tc.want)) || err != nil {
			t.Errorf("%.50q: got %q, %v; want status %d", tc.request, got, err, tc.want)
		}
	}
}

type textStream struct {
	front.Stream
	io.Reader
}

func (s textStream) Read(p []byte) (int, error) { return s.Reader.Read(p) }

// FuzzRequest checks that no request's destination, fields or length mean
// something else once they are text again.
func FuzzRequest(f *testing.F) {
	f.Add("GET http://[::1]:80/ HTTP/1.1\r\nConnection: Content-Length\r\nContent-Length: 1\r\n\r\nx")
	f.Add("CONNECT a.test:443 HTTP/1.1\r\n\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		req, err := newReader(textStream{Reader: strings.NewReader(text)}).readRequest()
		if err != nil {
			return
		}
		if to, err := destination(req.Request); err == nil {
			if m := req.message(nil); req.Method != http.MethodConnect {
				next, err := newReader(textStream{Reader: bytes.NewReader(m.bytes())}).readHead()
				if err != nil || len(next.fields) != len(m.fields) || req.ContentLength > 0 && len(next.values("Content-Length")) != 1 {
					t.Fatalf("it went on as %q, %v", m.bytes(), err)
				}
			}
			if host, _, err := net.SplitHostPort(to.String()); err != nil || host != to.Host() {
				t.Fatalf("%v splits into %q, %v", to, host, err)
			}
		}
	})
}
