package client

import (
	"fmt"
	"slices"
	"strings"

	"larchway.example/larchway/internal/dial/uplink"
)

// Uplinks says how a Client uses a machine that is on several networks at once, such as
// Wi-Fi and mobile data. It has an effect on Linux only. The carriers and dials of all
// uplinks count towards the same limits.
type Uplinks uint8

const (
	// UplinksPreferred uses the system's preferred uplink, and another only while that one fails.
	UplinksPreferred Uplinks = iota
	// UplinksStandby also keeps one carrier ready on a second uplink, so that a call goes on when
	// either is lost. It is off by default because that carrier's pings cost data and keep a radio
	// awake. Turn it on where a gap of seconds costs more; see journal/two-uplinks.md.
	UplinksStandby
	// UplinksBoth is UplinksStandby, and long transfers use both uplinks at once. It is off by default
	// because the second may be metered. Turn it on where neither is; see journal/two-uplinks.md.
	UplinksBoth
)

var uplinksNames = []string{UplinksPreferred: "preferred", UplinksStandby: "standby", UplinksBoth: "both"}

// MarshalText returns the setting's name.
func (u Uplinks) MarshalText() ([]byte, error) {
	if int(u) >= len(uplinksNames) {
		return nil, fmt.Errorf("unknown use of uplinks: %d", u)
	}
	return []byte(uplinksNames[u]), nil
}

// UnmarshalText reads a setting's name.
func (u *Uplinks) UnmarshalText(text []byte) error {
	i := slices.Index(uplinksNames, string(text))
	if i < 0 {
		return fmt.Errorf("want one of %s", strings.Join(uplinksNames, ", "))
	}
	*u = Uplinks(i)
	return nil
}

func (config *Config) finder() uplink.Finder {
	return uplink.Finder{
		VPNs: config.VPNs, Control: config.Control, LocalAddr: config.LocalAddr,
		DialResolver: config.DialResolver, Resolvers: config.Resolvers, Several: config.Uplinks != UplinksPreferred,
	}
}
