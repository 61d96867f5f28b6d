package bench

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

// settings is what a peer's commands and files may name, as ${name}.
//
// They are not Go templates, because executing one makes the linker keep every
// exported method in the program, which costs each client 4 MB of memory.
type settings struct {
	Server  netip.AddrPort // this server, or for a client the first
	Servers []netip.AddrPort
	Listen  netip.AddrPort // the client's own port
	Target  string         // where a forwarding server must connect
	// ProbeURL answers any request with status 204, from beside the origin.
	ProbeURL   string
	Secret     string // a random UUID
	ServerName string // the name in cert.pem

	// Unlike Larchway, a peer is told about the network.
	Up, Down float64 // bit/s; 0 is no limit
	Loss     float64 // downwards
	RTT      time.Duration
}

// describe sets what a peer is told about its link, as that is during a scenario's load.
func (s *settings) describe(link middlebox.Link, during Scenario) {
	from := during.settle + during.idle
	to := from + during.duration
	s.Up = link.MeanRate(middlebox.Up, from, to)
	s.Down = link.MeanRate(middlebox.Down, from, to)
	s.Loss, s.RTT = link.Loss[middlebox.Down], link.RTT
}

var placeholder = regexp.MustCompile(`\$\{[^}]*\}`)

// expand fills in text. A line that names "each" is repeated for every server.
func (s settings) expand(text string) (string, error) {
	var out strings.Builder
	var err error
	for line := range strings.Lines(text) {
		servers := []netip.AddrPort{s.Server}
		if strings.Contains(line, "${each") {
			servers = s.Servers
		}
		for _, each := range servers {
			out.WriteString(placeholder.ReplaceAllStringFunc(line, func(match string) string {
				value, ok := s.value(match[2:len(match)-1], each)
				if !ok {
					err = fmt.Errorf("%s is not a known value", match)
				}
				return value
			}))
		}
	}
	return out.String(), err
}

func (s settings) value(name string, each netip.AddrPort) (string, bool) {
	servers, _ := json.Marshal(s.Servers) // addresses always encode
	values := map[string]string{
		"servers": string(servers), "target": s.Target, "probe_url": s.ProbeURL,
		"secret": s.Secret, "server_name": s.ServerName,
		"up_window": strconv.Itoa(s.window(s.Up)), "down_window": strconv.Itoa(s.window(s.Down)),
	}
	for key, addr := range map[string]netip.AddrPort{"server": s.Server, "listen": s.Listen, "each": each} {
		values[key], values[key+".ip"], values[key+".port"] = addr.String(), addr.Addr().String(), strconv.Itoa(int(addr.Port()))
	}
	if value, ok := values[name]; ok {
		return value, true
	}

	numbers := map[string]float64{"up": s.Up, "down": s.Down, "lossy": 0}
	if s.Loss > 0 {
		numbers["lossy"] = 1
	}
	name, factor, scaled := strings.Cut(name, "*")
	if !scaled {
		factor = "1"
	}
	number, ok := numbers[name]
	by, err := strconv.ParseFloat(factor, 64)
	return strconv.FormatInt(int64(number*by), 10), ok && err == nil
}

// window returns the bandwidth-delay product in packets.
func (s settings) window(rate float64) int {
	const packetSize = 1350
	if rate == 0 {
		return 4096
	}
	return max(int(rate/8*s.RTT.Seconds())/packetSize, 16)
}
