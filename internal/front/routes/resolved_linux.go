package routes

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchway.example/larchway/internal/sys/dnsstub"
)

// systemd-resolved ties each query to the interface that its resolver is on,
// where the firewall drops it. So it is told to send all queries to a
// resolver on the device. It forgets this by itself when the device goes.

// inOtherNamespace reports whether we are away from the host's network. Our
// device's number would then name some other device to its systemd-resolved.
func inOtherNamespace() bool {
	own, _ := os.Readlink("/proc/self/ns/net")
	hosts, err := os.Readlink("/proc/1/ns/net")
	return err == nil && hosts != own
}

// resolvedSteering is what systemd-resolved was last told. The zero value is nothing.
type resolvedSteering struct {
	told []string

	rivals          rivals
	fileAt, askedAt time.Time // of resolvedUplinks when those were read, and of that
}

// steer tells it again if a search domain has come.
func (r *resolvedSteering) steer() error {
	if _, err := os.Stat(resolvedUplinks); err != nil || inOtherNamespace() || !resolvedIsUsed() {
		return nil
	}
	// A name under a link's search domain goes only to the links that name that domain.
	domains := []string{"domain", Device, "~."}
	for _, domain := range dnsstub.ReadFile(resolvedUplinks).Search {
		domains = append(domains, "~"+domain)
	}
	if slices.Equal(domains, r.told) {
		return nil
	}
	// The device would inherit the machine's demands, and has no certificate or signatures.
	for _, args := range [][]string{{"dnsovertls", Device, "no"}, {"dnssec", Device, "no"}, {"dns", Device, deviceResolver.Addr().String()}, domains, {"flush-caches"}} {
		if _, err := dnsstub.Resolvectl(args...); err != nil {
			return fmt.Errorf("systemd-resolved could look nothing up, since %w", err)
		}
	}
	r.told = domains
	return nil
}

// resolvedIsUsed reports whether it runs, or programs are sent to it. Its files
// say nothing, since they stay when it stops.
func resolvedIsUsed() bool {
	c, err := net.Dial("unix", filepath.Join(filepath.Dir(resolvedUplinks), "io.systemd.Resolve"))
	if err == nil {
		c.Close()
	}
	return err == nil || isNameServer(dnsstub.ResolvedStub)
}
