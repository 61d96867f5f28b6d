package middlebox

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// A Policy describes a network. Start from [Parse]; the zero value is not useful.
type Policy struct {
	Name string // the text that it was parsed from

	// Link is every subscriber's. Where a setting is a range, it has one end and most has the other.
	Link
	most Link
	// NeighbourShare is the share of links that have the Neighbours.
	NeighbourShare float64

	Shared      int        // subscribers on each link, in order of appearance
	Police      [2]float64 // bit/s of a token bucket on each link; 0 is none
	FlowPolice  [2]float64 // the same, on each flow
	PoliceBurst int        // their depth in bytes
	MTU         int        // larger IP packets vanish, with no ICMP

	BurstPackets float64       // the mean length of a run of losses, or
	BurstTime    time.Duration // its mean duration; with neither, losses are independent

	Jitter       time.Duration // up to this much more each way, keeping a flow's order
	JitterPasses bool          // unless this lets its packets pass each other
	Reorder      float64       // the share of packets that others may pass
	ReorderDelay time.Duration // how late those are

	TCP TCPBoxes

	Rules

	BurnEvery time.Duration // how often the busiest relay is burned; 0 is never
	UDPIdle   time.Duration // a UDP flow is forgotten when its client is silent this long

	DialLimit int           // new flows allowed a subscriber in any DialWindow
	Penalty   time.Duration // after one more, its new flows are born frozen this long

	// Providers is how many networks the subscribers are on. Each draws for itself
	// which relays freeze and which are blocked, and may have rules of its own.
	Providers  int
	byProvider [MaxProviders][]setting

	// bySubscriber holds what differs for one subscriber, by the address that it first has.
	bySubscriber map[netip.Addr][]setting

	// Relays holds what differs by relay. A key is "*" for all of them, a
	// position in Config.Relays counting from 1, or an address and port.
	Relays map[string]RelayPolicy

	// Script is applied as time passes, counting from the first flow.
	Script []Step
}

// RelayPolicy is what sets one relay apart. Nil fields are left as they were.
type RelayPolicy struct {
	RTT    *time.Duration // added to the round trip
	Rate   *float64       // bit/s each way, over all of its flows
	Freeze *bool          // overrides Policy.Freeze
}

// A Range is the whole numbers from Min to Max inclusive.
type Range struct{ Min, Max int }

// A Step is a fault and when to apply it.
type Step struct {
	After time.Duration
	Fault Fault
}

// DialWindow is the sliding period over which new flows are counted.
const DialWindow = time.Minute

// MaxMTU is the size of the largest IP packet that any policy passes.
const MaxMTU = 1500

// HostileCensor is the settings of the hostile network's censor, to follow those of a link.
const HostileCensor = ",freeze=50%,burn-every=40s"

const (
	baseSettings = "queue=100ms,shared=1,providers=1,police-burst=64KB,mtu=1500,reorder-delay=10ms,freeze-bytes=16KB-20KB," +
		"allow-names-on=tcp+udp,udp-idle=30s,dials=6,wander-every=2s,reroute-every=15s,neighbour-share=100%"
	cleanSettings = "rate-down=20M,rate-up=5M,rtt=100ms"
	lossySettings = cleanSettings + ",loss=30%"
	fieldSettings = "rate-down=2M-50M,rate-up=500k-12.5M,vary=20%-70%,rtt=40ms-300ms,queue=100ms-2s,loss=0-30%,neighbours=either,neighbour-share=20%"
)

var profiles = map[string]string{
	"open":       "",
	"clean":      cleanSettings,
	"lossy":      lossySettings,
	"hostile":    lossySettings + HostileCensor,
	"field":      fieldSettings + HostileCensor,
	"tcp-only":   lossySettings + ",block-udp=true",
	"all-freeze": lossySettings + ",freeze=100%",
	"freeze-25":  lossySettings + ",freeze=100%,freeze-packets=25,freeze-acks=true,allow-names-on=tcp",
}

// Profiles returns the names of the networks that [Parse] knows.
func Profiles() []string { return slices.Sorted(maps.Keys(profiles)) }

// Parse reads a profile's name, then any settings that override it, then any
// faults with their times:
//
//	hostile
//	lossy,rtt=300ms,burst=20ms,relay.2.rate=128k
//	clean; 30s: set loss=45%; 1m: blackout for=10s
func Parse(spec string) (Policy, error) {
	parts := strings.Split(spec, ";")
	name, overrides, _ := strings.Cut(parts[0], ",")
	profile, ok := profiles[strings.TrimSpace(name)]
	if !ok {
		return Policy{}, fmt.Errorf("unknown profile %q: choose from %s", name, strings.Join(Profiles(), ", "))
	}
	p := Policy{Name: spec}
	if err := p.Set(baseSettings + "," + profile + "," + overrides); err != nil {
		return Policy{}, err
	}
	for _, part := range parts[1:] {
		when, text, _ := strings.Cut(part, ":")
		var step Step
		err := parseDuration(&step.After, strings.TrimSpace(when))
		if err == nil {
			step.Fault, err = ParseFault(text)
		}
		if err != nil {
			return Policy{}, fmt.Errorf("step %q, which should read TIME: FAULT: %w", strings.TrimSpace(part), err)
		}
		p.Script = append(p.Script, step)
	}
	slices.SortStableFunc(p.Script, func(a, b Step) int { return cmp.Compare(a.After, b.After) })
	later := p
	for _, step := range p.Script {
		if err := later.Set(step.Fault.Settings); err != nil {
			return Policy{}, fmt.Errorf("the step at %v: %w", step.After, err)
		}
	}
	return p, nil
}

// Set applies key=value settings, separated by commas or spaces. On an error
// it changes nothing.
func (p *Policy) Set(settings string) error {
	next := *p
	next.Relays = maps.Clone(p.Relays)
	next.bySubscriber = maps.Clone(p.bySubscriber)
	for _, setting := range fields(settings) {
		key, value, _ := strings.Cut(setting, "=")
		if err := next.set(key, value); err != nil {
			return fmt.Errorf("setting %q: %w", setting, err)
		}
	}
	if err := next.checkLinks(); err != nil {
		return err
	}
	*p = next
	return nil
}

// checkSettings returns an error unless the settings would suit some policy during a run.
func checkSettings(settings string) error {
	for _, setting := range fields(settings) {
		key, _, _ := strings.Cut(setting, "=")
		if strings.HasPrefix(key[strings.LastIndexByte(key, '.')+1:], "tcp-") {
			return fmt.Errorf("%s cannot change during a run", key)
		}
	}
	p := Policy{Providers: MaxProviders, Link: Link{Rate: [2]float64{1, 1}}}
	return p.Set(settings)
}

func (p *Policy) set(key, value string) error {
	if rest, ok := strings.CutPrefix(key, "relay."); ok {
		return p.setRelay(rest, value)
	}
	if rest, ok := strings.CutPrefix(key, "provider."); ok {
		return p.setProvider(rest, value)
	}
	if rest, ok := strings.CutPrefix(key, "subscriber."); ok {
		return p.setSubscriber(rest, value)
	}
	switch key {
	case "providers":
		if err := parseCount(&p.Providers, value, 1); err != nil || p.Providers <= MaxProviders {
			return err
		}
		return fmt.Errorf("want at most %d", MaxProviders)
	case "shared":
		return parseCount(&p.Shared, value, 1)
	case "burn-every":
		if err := parseDuration(&p.BurnEvery, value); err != nil || p.BurnEvery == 0 || p.BurnEvery >= time.Second {
			return err
		}
		return errors.New("want a second or more, or 0 for never")
	case "udp-idle":
		return parseDuration(&p.UDPIdle, value)
	case "dials":
		return parseCount(&p.DialLimit, value, 1)
	case "penalty":
		return parseDuration(&p.Penalty, value)
	}
	if err := p.setAccess(key, value); !errors.Is(err, errUnknownKey) {
		return err
	}
	return p.Rules.set(key, value)
}

// setAccess handles the keys that can differ from one subscriber to the next.
func (p *Policy) setAccess(key, value string) error {
	switch key {
	case "neighbour-share":
		return parseShare(&p.NeighbourShare, value)
	case "police", "police-up", "police-down":
		return setByDir(&p.Police, key, value, parseRate)
	case "flow-police", "flow-police-up", "flow-police-down":
		return setByDir(&p.FlowPolice, strings.TrimPrefix(key, "flow-"), value, parseRate)
	case "police-burst":
		return parseCount(&p.PoliceBurst, value, 1500)
	case "mtu":
		if err := parseCount(&p.MTU, value, 68); err != nil || p.MTU <= MaxMTU {
			return err
		}
		return fmt.Errorf("want at most %d", MaxMTU)
	case "burst":
		p.BurstPackets, p.BurstTime = 0, 0
		if parseDuration(&p.BurstTime, value) == nil {
			return nil
		}
		return parseNumber(&p.BurstPackets, value, 1, "a number of packets or a duration")
	case "jitter":
		return parseDuration(&p.Jitter, value)
	case "jitter-passes":
		return parseBool(&p.JitterPasses, value)
	case "reorder":
		return parseShare(&p.Reorder, value)
	case "reorder-delay":
		return parseDuration(&p.ReorderDelay, value)
	case "block-udp":
		return p.Rules.set(key, value)
	}
	if err := p.TCP.set(key, value); !errors.Is(err, errUnknownKey) {
		return err
	}
	return p.setLink(key, value)
}

// setByDir sets one direction if key ends in -up or -down, and otherwise both.
func setByDir(dst *[2]float64, key, value string, parse func(*float64, string) error) error {
	_, suffix, _ := strings.Cut(key, "-")
	for _, d := range []Dir{Up, Down} {
		if Dirs(suffix).has(d) {
			if err := parse(&dst[d], value); err != nil {
				return err
			}
		}
	}
	return nil
}

// setRelay handles WHICH.KEY=VALUE, where WHICH may itself hold dots.
func (p *Policy) setRelay(key, value string) (err error) {
	dot := strings.LastIndexByte(key, '.')
	if dot < 0 {
		return errUnknownKey
	}
	which := key[:dot]
	if which != "*" && !namesRelay(which) {
		return fmt.Errorf("%q is not *, a relay's number or its address and port", which)
	}
	r := p.Relays[which]
	switch key[dot+1:] {
	case "rtt":
		r.RTT = new(time.Duration)
		err = parseDuration(r.RTT, value)
	case "rate":
		r.Rate = new(float64)
		err = parseRate(r.Rate, value)
	case "freeze":
		r.Freeze = new(bool)
		err = parseBool(r.Freeze, value)
	default:
		return errUnknownKey
	}
	if p.Relays == nil {
		p.Relays = make(map[string]RelayPolicy)
	}
	p.Relays[which] = r
	return err
}
