package middlebox

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Kind is a kind of fault.
type Kind string

// The kinds of fault. The first four act on the selected flows that exist at
// that moment; a flow opened later is untouched.
const (
	FaultFreeze   Kind = "freeze"   // drop their packets
	FaultHold     Kind = "hold"     // keep their packets, and release them all after For
	FaultThrottle Kind = "throttle" // limit each to Rate, behind a long queue
	FaultReset    Kind = "reset"    // answer their next TCP packet with a reset; drop UDP
	FaultBurn     Kind = "burn"     // drop everything to and from a relay
	FaultBlackout Kind = "blackout" // drop everything to and from the selected subscribers
	FaultClear    Kind = "clear"    // lift freezes, throttles, burns and blackouts
	FaultRebind   Kind = "rebind"   // a NAT forgets a subscriber's flows, and shows it as To
	FaultMove     Kind = "move"     // a subscriber's own address is To from now on
	FaultSet      Kind = "set"      // change the policy
)

// Busiest selects the relay or flow that carried most in the last few seconds.
const Busiest = "busiest"

// A Fault is something done to the network at one moment. Its text form is the
// kind, then key=value for the fields in use:
//
//	freeze flow=busiest dir=down
//	blackout share=60% for=280s
//	set loss=45% rtt=300ms
//
// Selectors left empty select everything.
type Fault struct {
	Kind Kind

	Subscriber netip.Addr // the address that it first had
	Share      float64    // this share of subscribers, always the same ones
	Relay      string     // Busiest, a position counting from 1, or an address and port
	Flow       string     // Busiest among those selected, or a flow's number
	Proto      Proto
	Dir        Dirs

	For      time.Duration // 0 is until cleared
	Rate     float64       // bit/s
	To       netip.Addr
	Settings string // for FaultSet, as Policy.Set takes them
}

const flowSelectors = "subscriber share relay flow proto"

// faultKeys lists the keys that each kind takes, and those that it requires.
var faultKeys = map[Kind]struct{ takes, needs string }{
	FaultFreeze:   {takes: flowSelectors + " dir for"},
	FaultHold:     {takes: flowSelectors + " dir for", needs: "for"},
	FaultThrottle: {takes: flowSelectors + " dir for rate", needs: "rate"},
	FaultReset:    {takes: flowSelectors},
	FaultBurn:     {takes: "relay for", needs: "relay"},
	FaultBlackout: {takes: "subscriber share dir for"},
	FaultClear:    {takes: flowSelectors},
	FaultRebind:   {takes: "subscriber to", needs: "to"},
	FaultMove:     {takes: "subscriber to", needs: "to"},
}

// ParseFault reads a fault's text form.
func ParseFault(text string) (Fault, error) {
	words := fields(text)
	if len(words) == 0 {
		return Fault{}, errors.New("no fault given")
	}
	f, args := Fault{Kind: Kind(words[0])}, words[1:]
	if f.Kind == FaultSet {
		f.Settings = strings.Join(args, " ")
		return f, checkSettings(f.Settings)
	}
	keys, ok := faultKeys[f.Kind]
	if !ok {
		return Fault{}, fmt.Errorf("unknown fault %q", f.Kind)
	}
	for _, arg := range args {
		key, value, _ := strings.Cut(arg, "=")
		if !slices.Contains(fields(keys.takes), key) {
			return Fault{}, fmt.Errorf("%s takes no %q, only: %s", f.Kind, key, keys.takes)
		}
		if err := f.set(key, value); err != nil {
			return Fault{}, fmt.Errorf("%s: %q: %w", f.Kind, arg, err)
		}
	}
	if keys.needs != "" && !strings.Contains(f.String(), " "+keys.needs+"=") {
		return Fault{}, fmt.Errorf("%s needs %s=", f.Kind, keys.needs)
	}
	return f, nil
}

func (f *Fault) set(key, value string) (err error) {
	switch key {
	case "subscriber":
		f.Subscriber, err = netip.ParseAddr(value)
	case "share":
		if err = parseShare(&f.Share, value); err == nil && f.Share == 0 {
			err = errors.New("want a share above zero")
		}
	case "relay":
		f.Relay = value
		if value != Busiest && !namesRelay(value) {
			err = errors.New("want busiest, a relay's number, or its address and port")
		}
	case "flow":
		f.Flow = value
		if _, bad := strconv.ParseUint(value, 10, 64); bad != nil && value != Busiest {
			err = errors.New("want busiest or a flow's number")
		}
	case "proto":
		err = parseProto(&f.Proto, value)
	case "dir":
		err = parseDirs(&f.Dir, value)
	case "for":
		err = parseDuration(&f.For, value)
	case "rate":
		err = parseRate(&f.Rate, value)
	case "to":
		f.To, err = netip.ParseAddr(value)
	}
	return err
}

// String returns the text form.
func (f Fault) String() string {
	words := []string{string(f.Kind)}
	add := func(used bool, key string, value any) {
		if used {
			words = append(words, fmt.Sprint(key, value))
		}
	}
	add(f.Subscriber.IsValid(), "subscriber=", f.Subscriber)
	add(f.Share != 0, "share=", f.Share)
	add(f.Relay != "", "relay=", f.Relay)
	add(f.Flow != "", "flow=", f.Flow)
	add(f.Proto != "", "proto=", f.Proto)
	add(f.Dir != Both, "dir=", f.Dir)
	add(f.For != 0, "for=", f.For)
	add(f.Rate != 0, "rate=", strconv.FormatFloat(f.Rate, 'f', -1, 64))
	add(f.To.IsValid(), "to=", f.To)
	add(f.Settings != "", "", f.Settings)
	return strings.Join(words, " ")
}
