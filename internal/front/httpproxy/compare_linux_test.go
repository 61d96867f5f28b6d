package httpproxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// A play is one exchange, as both its program and its server are to act it.
type play struct {
	site              int
	method            string
	upFraming, up     string // the framing is empty for no body
	expect, asksClose bool
	early             bool // the server answers before it reads the body, or asks for it
	status            int
	downFraming, down string
	saysClose         bool
	cutUp, cutDown    float64 // the share of the body, or of the answer, that is sent; 1 for all
	cutByReset        bool
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func newPlay(r *rand.Rand) play {
	text := func() string {
		b := make([]byte, 2+r.IntN(pick(r, 5, 200, 70_000)))
		for i := range b {
			b[i] = pick[byte](r, 'a', '0', '\r', '\n')
		}
		return string(b)
	}
	p := play{
		site: r.IntN(4) / 3, method: pick(r, "GET", "HEAD", "POST", "PUT"), asksClose: r.IntN(8) == 0,
		status: pick(r, 200, 200, 204, 307, 413), down: text(), saysClose: r.IntN(4) == 0,
		downFraming: pick(r, "length", "length", "chunks", "end", "chunks unless closing"),
		cutUp:       1, cutDown: pick(r, 1, 1, 1, r.Float64()), cutByReset: r.IntN(2) == 0,
	}
	if p.method == "POST" || p.method == "PUT" {
		p.upFraming, p.up = pick(r, "length", "chunks"), text()
		if p.expect, p.early = r.IntN(3) == 0, r.IntN(2) == 0; !p.early {
			p.cutUp = pick(r, 1, 1, 1, r.Float64())
		}
	}
	return p
}

// frame returns the field that announces a framing, and the body in it.
func frame(framing, text string) (field, body string) {
	switch half := len(text) / 2; framing {
	case "length":
		return fmt.Sprintf("Content-Length: %d\r\n", len(text)), text
	case "chunks":
		return "Transfer-Encoding: chunked\r\n", fmt.Sprintf("%x\r\n%s\r\n%x\r\n%s\r\n0\r\nSum: 1\r\n\r\n", half, text[:half], len(text)-half, text[half:])
	}
	return "", text
}

func share(text string, part float64) string { return text[:int(part*float64(len(text)))] }

// conclude says what a reader makes of a body.
func conclude(body io.Reader, want string) string {
	switch got, err := io.ReadAll(body); {
	case !strings.HasPrefix(want, string(got)):
		return fmt.Sprintf("foreign bytes: %.100q", got)
	case err != nil:
		return "cut"
	default:
		return fmt.Sprint(len(got), " bytes, whole")
	}
}

// answer acts the server's part, and reports whether the connection goes on.
func (p play) answer(ctx context.Context, c *front.Conn, req *http.Request) (heard string, kept bool) {
	if !p.early {
		if p.expect {
			fmt.Fprint(c, "HTTP/1.1 100 Continue\r\n\r\n")
		}
		if heard = conclude(req.Body, p.up); heard == "cut" {
			return heard, false
		}
	}
	framing, ifClosing := strings.CutSuffix(p.downFraming, " unless closing")
	if ifClosing && req.Close {
		framing = "end"
	}
	fields, body := frame(framing, p.down)
	if p.method == "HEAD" || p.status == http.StatusNoContent {
		body = ""
	}
	if kept = !p.saysClose && !req.Close && framing != "end"; !kept {
		fields += "Connection: close\r\n"
	}
	fmt.Fprint(c, share(fmt.Sprintf("HTTP/1.1 %d Status\r\n%s\r\n%s", p.status, fields, body), p.cutDown))
	if p.cutDown < 1 {
		if c.Drain(ctx); p.cutByReset {
			_ = c.Abort()
		}
		return heard, false
	}
	if !kept {
		_ = c.CloseWrite()
	}
	if p.early {
		heard = conclude(req.Body, p.up)
	}
	return heard, kept && heard != "cut"
}

// A line is a program's connection.
type line struct {
	*tcpsock.Conn
	in *bufio.Reader
}

// ask acts the program's part, and reports whether the connection goes on.
func (p play) ask(ctx context.Context, c line, url string, arrived <-chan bool) (told string, kept bool) {
	fields, body := frame(p.upFraming, p.up)
	if p.expect {
		fields += "Expect: 100-continue\r\n"
	}
	if p.asksClose {
		fields += "Connection: close\r\n"
	}
	send := func(part float64) {
		n, _ := io.WriteString(c, share(body, part))
		body = body[n:]
	}
	fmt.Fprintf(c, "%s %s HTTP/1.1\r\nHost: site\r\n%s\r\n", p.method, url, fields)
	select {
	case <-arrived:
	case <-time.After(time.Minute):
		return "the request was lost", false
	}
	switch {
	case !p.early:
		if p.expect {
			_, _ = c.in.Discard(len("HTTP/1.1 100 Continue\r\n\r\n"))
		}
		if send(p.cutUp); body != "" {
			if c.Drain(ctx); p.cutByReset {
				_ = c.Abort()
			}
			return "given up", false
		}
	case !p.expect:
		send(0.5)
	}
	resp, err := http.ReadResponse(c.in, &http.Request{Method: p.method})
	if err != nil || resp.StatusCode == http.StatusBadGateway {
		return "no answer", false
	}
	told = conclude(resp.Body, p.down)
	if told != "cut" && resp.StatusCode < 300 && (!p.expect || !resp.Close && !p.asksClose) {
		send(1)
	}
	return fmt.Sprint(resp.StatusCode, ": ", told), told != "cut" && body == "" && !resp.Close && !p.asksClose && p.cutDown == 1
}

// perform acts the plays, through a proxy unless that is 0, and returns what each side concluded.
func perform(t *testing.T, plays []play, proxy uint16) (conclusions []string) {
	var sites [2]uint16
	arrived, heard := make(chan bool, 100), make(chan string, 100)
	for site := range sites {
		sites[site] = ft.Serve(t, func(ctx context.Context, c *front.Conn) {
			defer c.Dismiss()
			for in, kept := bufio.NewReader(c), true; kept; {
				req, err := http.ReadRequest(in)
				if err != nil {
					return
				}
				i, _ := strconv.Atoi(req.URL.Path[1:])
				arrived <- true
				var upload string
				upload, kept = plays[i].answer(ctx, c, req)
				heard <- fmt.Sprintf("site %d heard request %d: %s", site, i, upload)
			}
		})
	}
	lines := map[uint16]line{}
	for i, p := range plays {
		port := sites[p.site]
		url := fmt.Sprintf("http://site.test:%d/%d", port, i)
		if proxy != 0 {
			port = proxy
		}
		c, open := lines[port]
		if !open {
			c.Conn = testkit.Must(tcpsock.Wrap(ft.Dial(t, port)))
			c.in = bufio.NewReader(c)
			lines[port] = c
		}
		testkit.Check(t, c.SetDeadline(time.Now().Add(time.Minute)))
		told, kept := p.ask(t.Context(), c, url, arrived)
		if !kept {
			c.Close()
			delete(lines, port)
		}
		conclusions = append(conclusions, told+"; "+testkit.Receive(t, heard))
	}
	return conclusions
}

func TestBothEndsConcludeTheSameWithAndWithoutTheProxy(t *testing.T) {
	compareWithDirect(t, func(t *testing.T) uint16 { return start(t, "") })
}

func TestBothEndsConcludeTheSameOnKeptStreams(t *testing.T) {
	compareWithDirect(t, func(t *testing.T) uint16 {
		s := &Server{Network: &ft.Network{}}
		s.once.Do(func() {
			s.closes = closes{rate.NewLimiter(rate.Inf, 0), rate.NewLimiter(0, 0), 0, time.Minute, time.Hour}
		})
		return ft.Serve(t, s.Serve)
	})
}

func compareWithDirect(t *testing.T, startProxy func(*testing.T) uint16) {
	for seed := range testkit.Seeds[uint64](100, 20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, plays := rand.New(rand.NewPCG(seed, 0)), make([]play, 12)
			for i := range plays {
				plays[i] = newPlay(r)
			}
			direct, proxied := perform(t, plays, 0), perform(t, plays, startProxy(t))
			for i, p := range plays {
				if direct[i] != proxied[i] {
					p.up, p.down = fmt.Sprint(len(p.up)), fmt.Sprint(len(p.down))
					t.Errorf("%+v\ndirect:  %s\nproxied: %s", p, direct[i], proxied[i])
				}
			}
		})
	}
}
