package names

import (
	"context"
	"errors"
	"net/netip"
	"slices"
)

// A private host that is direct only by its name must keep its stand-in, since its address leads to the exit's
// network. The client dials it for a guest only if the machine's firewall has seen that address in the guest's packet.

// A Firewall can be shown a real address in place of a stand-in, in the packets that its machine forwards.
type Firewall interface {
	// Show chooses one of some IPv4 addresses, or ends the showing if there are none.
	Show(standIn netip.Addr, addrs []netip.Addr)
	// Shown returns the one that was in a packet which has just come. It reports false if the machine can show none.
	Shown(standIn netip.Addr) (addr netip.Addr, can bool)
}

// ErrResend refuses a guest's packet that came before the firewall was shown its address.
var ErrResend = errors.New("this machine's firewall has yet to see that private address")

// show leaves out a site with a stray private record, which the firewall would refuse as a whole.
func (r *Resolver) show(standIn netip.Addr, name string, addrs []netip.Addr) {
	var private []netip.Addr
	for _, addr := range addrs {
		if addr = addr.Unmap(); addr.Is4() && isPublic(addr) {
			private = nil
			break
		} else if addr.Is4() && !r.KeepsFromGuests(name, addr) && !r.Bypass.IsOwn(addr) {
			private = append(private, addr)
		}
	}
	r.Firewall.Show(standIn, private)
}

// LookUpForGuest is LookUpDirect, and shows the firewall what it finds. That address comes first.
func (r *Resolver) LookUpForGuest(ctx context.Context, name string) ([]netip.Addr, error) {
	s := spellingOf(ctx, name) // now, since a later datagram's says nothing of those that wait
	addrs, err := r.LookUpDirect(ctx, name)
	if r.Firewall == nil || !s.standIn.IsValid() || len(addrs) == 0 {
		return addrs, err
	}
	r.show(s.standIn, name, addrs)
	shown, _ := r.Firewall.Shown(s.standIn)
	if shown.IsValid() && shown != s.shown {
		return nil, ErrResend
	}
	if i := slices.IndexFunc(addrs, func(addr netip.Addr) bool { return addr.Unmap() == shown }); i > 0 {
		addrs[0], addrs[i] = addrs[i], addrs[0]
	}
	return addrs, err
}

// IsUnseen reports whether an address of a direct name is one that the firewall should have seen in a guest's packet, and has not.
func (r *Resolver) IsUnseen(ctx context.Context, name string, addr netip.Addr) bool {
	s := spellingOf(ctx, name)
	if r.Firewall == nil || isPublic(addr) || addr == s.shown {
		return false
	}
	_, can := r.Firewall.Shown(s.standIn)
	return can
}
