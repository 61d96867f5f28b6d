package dnsstub

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Resolvectl runs systemd-resolved's command, and returns what it prints.
func Resolvectl(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, "resolvectl", args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("resolvectl %s failed: %w: %s", args[0], err, strings.TrimSpace(string(out)))
	}
	return string(out), nil
}

// linkLine matches "Global: ..." and "Link 2 (eth0): ...", with the indented lines that go on from it.
var linkLine = regexp.MustCompile(`(?m)^(?:Global|Link \d+ \((.*)\)):(.*(?:\n .*)*)`)

// ResolvedByLink returns the words of a setting by interface, or none if it cannot be read. The global ones have no name.
func ResolvedByLink(setting string) map[string][]string {
	out, _ := Resolvectl(setting)
	words := map[string][]string{}
	for _, match := range linkLine.FindAllStringSubmatch(out, -1) {
		words[match[1]] = strings.Fields(match[2])
	}
	return words
}

// ParseResolvedServer takes a link's server as resolvectl writes it, such as 192.0.2.1:5353#name.
func ParseResolvedServer(link, word string) (netip.AddrPort, error) {
	word, _, _ = strings.Cut(word, "#")
	server, err := netip.ParseAddrPort(word)
	if ip, bare := netip.ParseAddr(word); bare == nil {
		server, err = netip.AddrPortFrom(ip, Port), nil
	}
	if ip := server.Addr(); link != "" && ip.IsLinkLocalUnicast() {
		server = netip.AddrPortFrom(ip.WithZone(link), server.Port())
	}
	return server, err
}

// ResolvedChoice returns the only servers that may be told a name, if systemd-resolved is set to keep names from the
// others. They are those that claim all names with "~.", as a VPN's does, or systemd-resolved itself if it encrypts.
func ResolvedChoice() (chosen []netip.AddrPort) {
	for _, mode := range ResolvedByLink("dnsovertls") {
		if slices.Contains(mode, "yes") || slices.Contains(mode, "opportunistic") {
			return []netip.AddrPort{netip.AddrPortFrom(ResolvedStub, Port)}
		}
	}
	servers, domains := ResolvedByLink("dns"), ResolvedByLink("domain")
	for _, link := range slices.Sorted(maps.Keys(servers)) {
		for _, word := range servers[link] {
			if server, err := ParseResolvedServer(link, word); err == nil && slices.Contains(domains[link], "~.") {
				chosen = append(chosen, server)
			}
		}
	}
	return chosen
}
