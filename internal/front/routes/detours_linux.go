package routes

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// overtakeDetours leads packets to our early rules if another's rule would give them a default route before our others
// see them, since the firewall would then drop them. That comes after the exceptions, so that prohibitions still hold.
//
// A rule that is ahead of all ours is overtaken from the priority before its own. Our early rules pass
// over packets for a local range, which cannot go back to that rule, and so meet a copy of it.
func (f family) overtakeDetours(s *summary) error {
	rules, err := f.listRules()
	var jumps, copies []listedRule
	for _, r := range rules {
		rank, leadsOut := r.number(unix.FRA_PRIORITY), s.withDefault[routingTable{f.id, int(r.number(unix.FRA_TABLE))}]
		isAhead := rank > 0 && rank < earlyPriority
		if !leadsOut || !r.mayRouteGuests() || !isAhead && (rank <= earlyPriority+3 || rank >= priority-1) {
			continue
		}
		jump := r.exception(earlyPriority)
		jump.setNumber(unix.FRA_PRIORITY, min(rank-1, exceptionPriority))
		jump.setNumber(unix.FRA_FWMASK, ^uint32(0)) // so only for packets with no mark, unlike the client's own
		jumps = append(jumps, jump)
		if again := r.copyAt(earlyPriority + 3); isAhead && !slices.ContainsFunc(copies, again.equal) {
			copies = append(copies, again)
		}
	}
	return errors.Join(err, removeJumps(rules, jumps), removeCopies(rules, copies), addListed(copies), addListed(jumps))
}

// removeJumps keeps only those that are wanted, and that come after all other rules of their priority.
func removeJumps(rules, wanted []listedRule) (err error) {
	hasLaterRule := map[uint32]bool{}
	for _, r := range slices.Backward(rules) {
		if rank := r.number(unix.FRA_PRIORITY); !r.isCopy() || r.number(unix.FRA_GOTO) != earlyPriority {
			hasLaterRule[rank] = true
		} else if hasLaterRule[rank] || !slices.ContainsFunc(wanted, r.equal) {
			err = errors.Join(err, r.send(unix.RTM_DELRULE, 0))
		}
	}
	return err
}

// removeCopies keeps only those that are in the order wanted.
func removeCopies(rules, wanted []listedRule) (err error) {
	for _, r := range rules {
		switch {
		case !r.isCopy() || r.number(unix.FRA_PRIORITY) != earlyPriority+3:
		case len(wanted) > 0 && r.equal(wanted[0]):
			wanted = wanted[1:]
		default:
			err = errors.Join(err, r.send(unix.RTM_DELRULE, 0))
		}
	}
	return err
}

// mayRouteGuests leaves out a rule that may be for the machine's public address. With arp_filter, the kernel answers its gateway only by that rule.
func (r listedRule) mayRouteGuests() bool {
	by := r.attributes[unix.FRA_IIFNAME]
	return !r.suppresses && r.head.Flags == 0 && r.number(unix.FRA_FWMARK) == 0 && (isPrivate(r.source()) || by != "" && by != "lo\x00")
}
