package people

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

// Censor is the profile that people's links are added to. It has the hostile network's censor, and no link of its own.
const Censor = "open" + middlebox.HostileCensor

// A Visit is a person's time on a network, whose first flow is at time zero.
type Visit struct {
	Person
	Addr   netip.Addr    `json:"addr"`
	From   time.Duration `json:"from_ns"`
	Length time.Duration `json:"length_ns"`
}

// Network adds the visitors' links to a profile, and returns text that [middlebox.Parse] takes.
func Network(profile string, visits []Visit) string {
	settings, script, hasScript := strings.Cut(profile, ";")
	if hasScript {
		script = ";" + script
	}
	for _, v := range visits {
		own := fmt.Sprintf("subscriber.%v.", v.Addr)
		for _, setting := range v.settings() {
			settings += "," + own + setting
		}
		if v.UDPEnds > 0 {
			at := v.From + time.Duration(v.UDPEnds*float64(v.Length))
			script += fmt.Sprintf("; %v: set %sblock-udp=true", at.Round(time.Millisecond), own)
		}
	}
	return settings + script
}

func (p Person) settings() (list []string) {
	add := func(format string, value any) { list = append(list, fmt.Sprintf(format, value)) }
	add("rate-down=%.0f", p.Rate[middlebox.Down])
	add("rate-up=%.0f", p.Rate[middlebox.Up])
	add("loss-down=%.4f", p.Loss[middlebox.Down])
	add("loss-up=%.4f", p.Loss[middlebox.Up])
	add("rtt=%v", p.RTT)
	add("queue=%v", p.Queue)
	if p.Vary > 0 {
		add("vary=%.2f", p.Vary)
		add("jitter=%v", p.Jitter)
	}
	if p.NoUDP {
		add("block-udp=%t", true)
	}
	if p.Neighbour != "" {
		add("neighbours=%s", p.Neighbour)
	}
	if p.Proxy != "" {
		add("tcp-proxy=%s", p.Proxy)
	}
	if p.Checked {
		add("tcp-check=%s", middlebox.Conntrack)
	}
	if p.Policed > 0 {
		key := "police"
		if p.PolicedFlows {
			key = "flow-police"
		}
		add(key+"-down=%.0f", p.Policed*p.Rate[middlebox.Down])
		add(key+"-up=%.0f", p.Policed*p.Rate[middlebox.Up])
	}
	return list
}
