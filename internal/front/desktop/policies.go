package desktop

import (
	"errors"
	"io/fs"
)

// A browser sends a call's packets (WebRTC) past its proxy, and any page can start a call to learn the user's address.
// A policy stops that. Only an administrator may write one, and some browsers read it only as they start,
// so the installer sets it for as long as the app is installed. See journal/bugs/the-windows-apps-leaks.md.

// A Policy is a value under the user's Software\Policies in the registry.
type Policy struct{ Key, Name string }

const proxiedCallsOnly = "disable_non_proxied_udp"

// callPolicies are the values that keep calls inside.
var callPolicies = map[Policy]string{
	{`Google\Chrome`, "WebRtcIPHandling"}:           proxiedCallsOnly,
	{`Chromium`, "WebRtcIPHandling"}:                proxiedCallsOnly,
	{`BraveSoftware\Brave`, "WebRtcIPHandling"}:     proxiedCallsOnly,
	{`Microsoft\Edge`, "WebRtcLocalhostIpHandling"}: proxiedCallsOnly,
	{`Mozilla\Firefox`, "Preferences"}:              `{"media.peerconnection.ice.proxy_only_if_behind_proxy": {"Value": true, "Status": "locked"}}`,
}

// Policies are one user's. A change returns fs.ErrPermission unless the program is elevated.
type Policies interface {
	// Get returns fs.ErrNotExist for one that is not set.
	Get(Policy) (string, error)
	Set(p Policy, value string) error
	Remove(Policy) error
}

// receipt returns the value that says that the app has set p, and to what.
func (p Policy) receipt() Policy { return Policy{"Larchway", p.Key} }

// SetCallPolicies sets those that nobody has set, and so replaces no choice of a user's or an administrator's.
// If there is none, it needs no elevation.
func SetCallPolicies(policies Policies) error {
	for p, value := range callPolicies {
		if _, err := policies.Get(p); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := policies.Set(p.receipt(), value); err != nil {
			return err
		}
		if err := policies.Set(p, value); err != nil {
			return err
		}
	}
	return nil
}

// RemoveCallPolicies undoes SetCallPolicies. A value that somebody has changed since then stays.
func RemoveCallPolicies(policies Policies) error {
	for p := range callPolicies {
		ours, err := policies.Get(p.receipt())
		if err != nil {
			continue
		}
		if value, err := policies.Get(p); err == nil && value == ours {
			if err := policies.Remove(p); err != nil {
				return err
			}
		}
		if err := policies.Remove(p.receipt()); err != nil {
			return err
		}
	}
	return nil
}
