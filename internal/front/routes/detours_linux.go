package routes

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// overtakeDetours leads packets to our early rules if another's rule would give them a default route before our others
// see them, since the firewall would then drop them. That comes after the exceptions, so that prohibitions still hold.
func (f family) overtakeDetours(s *summary) error {
	rules, err := f.listRules()
	var want []listedRule
	for _, r := range rules {
		rank, leadsOut := r.number(unix.FRA_PRIORITY), s.withDefault[routingTable{f.id, int(r.number(unix.FRA_TABLE))}]
		if rank > earlyPriority+3 && rank < priority-1 && leadsOut && r.mayRouteGuests() {
			overtaking := r.exception(earlyPriority)
			overtaking.setNumber(unix.FRA_FWMASK, ^uint32(0)) // so only for packets with no mark, unlike the client's own
			want = append(want, overtaking)
		}
	}
	beforeAnException := false
	for _, r := range slices.Backward(rules) {
		switch {
		case r.number(unix.FRA_PRIORITY) != exceptionPriority:
		case r.number(unix.FRA_GOTO) != earlyPriority:
			beforeAnException = true
		case beforeAnException || !slices.ContainsFunc(want, r.equal):
			err = errors.Join(err, r.send(unix.RTM_DELRULE, 0))
		}
	}
	return errors.Join(err, addListed(want))
}

// mayRouteGuests leaves out a rule that may be for the machine's public address. With arp_filter, the kernel answers its gateway only by that rule.
func (r listedRule) mayRouteGuests() bool {
	by := r.attributes[unix.FRA_IIFNAME]
	return !r.suppresses && r.head.Flags == 0 && r.number(unix.FRA_FWMARK) == 0 && (isPrivate(r.source()) || by != "" && by != "lo\x00")
}
