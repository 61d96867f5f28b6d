package endpoint

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/lab/cdn"
)

// teachOffer has this process's next tls dial to a new address send the hello for a WebSocket, or else that for a page.
func teachOffer(t *testing.T, webSocket bool) {
	t.Helper()
	to := target(startRelay(t).Addr(), carrier.TLS)
	dial(t, to, carrier.Options{}).Close()
	if to.Secret[0]++; webSocket {
		if _, err := tryDial(t, to, carrier.Options{}); !errors.Is(err, carrier.ErrRefused) {
			t.Fatal(err)
		}
	}
}

func sizesOf(datagrams [][]byte, long bool) (sizes []int) {
	for _, d := range datagrams {
		if d[0]&0x80 != 0 == long {
			sizes = append(sizes, len(d))
		}
	}
	return sizes
}

func TestARelaysFlightIsAsWideAsCaddysUnlessItsClientIsLean(t *testing.T) {
	relay := startRelay(t)
	for lean, want := range map[bool]int{false: 1280, true: carrier.MaxDatagram} {
		p := newPath(t, relay.Addr(), 0, nil)
		dial(t, p.target(), carrier.Options{Lean: lean}).echo(t, "hello")
		p.with(func() {
			if sizes := sizesOf(p.down, true); slices.Max(sizes) != want {
				t.Errorf("lean %v: the flight has %v", lean, sizes)
			}
		})
	}
}

func TestARelayProbesThePathAndSendsBareAcknowledgements(t *testing.T) {
	p := newPath(t, startRelay(t).Addr(), 0, nil)
	c := dial(t, p.target(), carrier.Options{})
	for range 100 {
		c.echo(t, strings.Repeat("x", 1000))
	}
	p.with(func() {
		if sizes := sizesOf(p.down, false); slices.Min(sizes[2:]) > 25 || slices.Max(sizes) <= 1280 {
			t.Errorf("it sent %v", sizes)
		}
	})
}

func TestFirstDatagramsDifferFromOneCarrierToTheNext(t *testing.T) {
	const carriers, first = 120, 6 // the later places are mostly acknowledgements
	relay := startRelay(t)
	var seen [2][first]map[int]int // by direction and place, to the nearest 100 bytes
	for range carriers {
		p := newPath(t, relay.Addr(), 0, nil)
		c := dial(t, p.target(), carrier.Options{Early: true})
		for range first {
			c.echo(t, "ping")
		}
		p.with(func() {
			for way, datagrams := range [][][]byte{p.up, p.down} {
				for place, size := range sizesOf(datagrams, false)[:first] {
					if seen[way][place] == nil {
						seen[way][place] = map[int]int{}
					}
					seen[way][place][size/100]++
				}
			}
		})
	}
	const ofTheRelaysStack = 3
	for _, sizes := range slices.Concat(seen[0][:], seen[1][ofTheRelaysStack:]) {
		if len(sizes) < 3 || slices.Max(slices.Collect(maps.Values(sizes))) > carriers*9/10 {
			t.Errorf("a place has only the sizes %v", sizes)
		}
	}
}

func TestBehindAProxyACarrierIsRequestsUntilThoseFailAndThenAWebSocket(t *testing.T) {
	for name, habits := range map[string]cdn.Habits{
		"no uploads":   {Rules: "if ($request_method = POST) { return 403; }"},
		"few requests": {Requests: 20},
	} {
		t.Run(name, func(t *testing.T) {
			teachOffer(t, false)
			habits.Program, habits.WebSockets = "nginx", true
			_, to := behindCDN(t, habits)
			to.CDNHost, to.ServerName = "", cdn.Host
			c := dial(t, to, carrier.Options{})
			testkit.Eventually(t, "the first carrier ends", func() bool {
				c.say("an upload")
				return len(c.ended) > 0
			})
			c = dial(t, to, carrier.Options{})
			for size := range 50 {
				c.echo(t, strings.Repeat("x", size))
			}
		})
	}
}
