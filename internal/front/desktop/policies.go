package desktop

import (
	"errors"
	"io/fs"
)

// A browser sends a call's packets (WebRTC) past its proxy, and any page can start a call to learn the user's address.
// A policy stops that. See journal/bugs/the-windows-apps-leaks.md.

// A Policy is a value under the user's Software\Policies in the registry.
type Policy struct{ Key, Name string }

const proxiedCallsOnly = "disable_non_proxied_udp"

// callPolicies are the values that the app sets while it has the system's proxy.
var callPolicies = map[Policy]string{
	{`Google\Chrome`, "WebRtcIPHandling"}:           proxiedCallsOnly,
	{`Chromium`, "WebRtcIPHandling"}:                proxiedCallsOnly,
	{`BraveSoftware\Brave`, "WebRtcIPHandling"}:     proxiedCallsOnly,
	{`Microsoft\Edge`, "WebRtcLocalhostIpHandling"}: proxiedCallsOnly,
	{`Mozilla\Firefox`, "Preferences"}:              `{"media.peerconnection.ice.proxy_only_if_behind_proxy": {"Value": true, "Status": "locked"}}`,
}

// vacantPolicies returns those that nobody has set. The app replaces no choice of a user's or an administrator's.
func vacantPolicies(system System) (vacant []Policy) {
	for p := range callPolicies {
		if _, err := system.Policy(p); errors.Is(err, fs.ErrNotExist) {
			vacant = append(vacant, p)
		}
	}
	return vacant
}

// setPolicies passes over those that Windows keeps for administrators. The tunnel is of use
// without them, and the page's own test tells the user whether calls go outside.
func setPolicies(system System, policies []Policy) (failed error) {
	for _, p := range policies {
		if err := system.SetPolicy(p, callPolicies[p]); !errors.Is(err, fs.ErrPermission) {
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

// removePolicies undoes setPolicies. A value that somebody has changed since then stays.
func removePolicies(system System, policies []Policy) (failed error) {
	for _, p := range policies {
		if value, err := system.Policy(p); err == nil && value == callPolicies[p] {
			failed = errors.Join(failed, system.RemovePolicy(p))
		}
	}
	return failed
}
