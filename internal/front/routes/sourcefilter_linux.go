package routes

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Strict reverse-path filtering would drop every packet from a relay, because
// the unmarked way back to it is through the device. So it is made loose. The
// old value has to outlast a crash just as long as the firewall does, and is
// kept there, in the name of an empty chain.
const (
	filterPath  = "/proc/sys/net/ipv4/conf/all/rp_filter" // the higher of this and a device's own counts
	filterNote  = "rp_filter_was_"
	looseFilter = "2"
)

// markingChains are for a firewall that does such filtering itself. Replies to the
// client's own packets get its mark. firewalld checks IPv6 at priority 10, and would
// drop guests' packets and the router's too, so those have the mark for that moment.
func markingChains(knowsSockets bool) []chain {
	setMark := func(to []byte) []expr.Any {
		return []expr.Any{&expr.Immediate{Register: 1, Data: to}, &expr.Meta{Key: expr.MetaKeyMARK, Register: 1, SourceRegister: true}}
	}
	early := func(name string, priority nftables.ChainPriority, rules ...rule) chain {
		return filter(name, nftables.ChainHookPrerouting, nftables.ChainPolicyAccept, rules).at(priority)
	}
	none := make([]byte, len(markBytes))
	saveMark := []expr.Any{&expr.Ct{Key: expr.CtKeyMARK, Register: 1, SourceRegister: true}} // from the register
	// Another firewall may give each outgoing packet its flow's mark, or a mark of its own. So the flow has ours before that, and the packet again after.
	again := filter("mark_again", nftables.ChainHookOutput, nftables.ChainPolicyAccept, []rule{accept("the client's own", flowIsMarked(), setMark(markBytes))})
	again.Type = nftables.ChainTypeRoute
	if knowsSockets { // it may have changed the flow's too
		again.rules = append(again.rules, accept("those of its sockets", equals(markBytes, socketsMark), setMark(markBytes)))
	}
	return []chain{
		filter("mark_first", nftables.ChainHookOutput, nftables.ChainPolicyAccept, []rule{
			accept("the client's own", isMarked(), saveMark),
			accept("the next to have its port", flowIsMarked(), []expr.Any{&expr.Immediate{Register: 1, Data: none}}, saveMark),
		}).at(*nftables.ChainPriorityConntrack + 1),
		again.at(*nftables.ChainPriorityNATDest - 1),
		filter("mark_flows", nftables.ChainHookPostrouting, nftables.ChainPolicyAccept, []rule{accept("the client's own", isMarked(), saveMark)}),
		early("mark_replies", *nftables.ChainPriorityMangle, accept("replies to those", flowIsMarked(), setMark(markBytes))),
		early("mark_ipv6", 9, accept("the tunnel", comesBy(Device)),
			accept("the rest", meta(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV6), meta(expr.MetaKeyMARK, none...), setMark(markBytes))),
		early("unmark", 11, accept("before it is routed", isMarked(), setMark(none))),
	}
}

func flowIsMarked() []expr.Any { return equals(markBytes, &expr.Ct{Key: expr.CtKeyMARK, Register: 1}) }

// loosenFilter has keep store the note, if there is one, and then makes a strict filter loose.
// It returns the old value. Pass that to the next call, in case the firewall has lost it.
func loosenFilter(was string, keep func(note []chain) error) (string, error) {
	value, strict := sourceFilter()
	if was = cmp.Or(notedFilter(), was); strict {
		was = value
	}
	var note []chain
	if was != "" {
		note = []chain{{Chain: nftables.Chain{Name: filterNote + was}}}
	}
	if err := keep(note); err != nil || !strict {
		return was, err
	}
	return was, os.WriteFile(filterPath, []byte(looseFilter), 0)
}

func restoreFilter() error {
	if was := notedFilter(); was != "" {
		return os.WriteFile(filterPath, []byte(was), 0)
	}
	return nil
}

func notedFilter() string {
	chains, _ := new(nftables.Conn).ListChainsOfTableFamily(firewall.Family) // changing the firewall fails as well
	for _, chain := range chains {
		if was, ok := strings.CutPrefix(chain.Name, filterNote); ok && chain.Table.Name == firewall.Name {
			return was
		}
	}
	return ""
}

// sourceFilter returns the value at filterPath, and whether any device is strict.
func sourceFilter() (all string, strict bool) {
	paths, _ := filepath.Glob("/proc/sys/net/ipv4/conf/*/rp_filter")
	all = setting(filterPath)
	return all, all != looseFilter && slices.ContainsFunc(paths, func(path string) bool { return setting(path) == "1" })
}

// setting returns the value of one of the kernel's settings, or "" if it has none.
func setting(path string) string {
	value, _ := os.ReadFile(path)
	return string(bytes.TrimSpace(value))
}
