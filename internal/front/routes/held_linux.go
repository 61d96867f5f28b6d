package routes

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/nft"
)

// A heldTable is a second copy of the firewall, which belongs to a socket of the
// running client. No other program can change it, and "flush ruleset" passes over it,
// so nothing gets out while the first is being put back. It goes with the socket.
type heldTable struct {
	conn      *nftables.Conn
	socket    *netlink.Conn     // under it
	extra     []chain           // what only a running client needs
	made      []*nftables.Table // those of other families than held's
	relayPort uint16            // the lookUpRelay's
	// knowsSockets says that the kernel can match a packet by its socket.
	knowsSockets bool
}

var held = &nftables.Table{Family: nftables.TableFamilyINet, Name: "larchway_held"}

func holdTable(l layout, relayPort uint16, extra ...chain) (*heldTable, error) {
	h := &heldTable{extra: extra, relayPort: relayPort}
	keep := func(socket *netlink.Conn) error { h.socket = socket; return nft.MakeOwned(socket, held) }
	var err error
	h.conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(nft.Widen, keep))
	if err != nil {
		return nil, fmt.Errorf("a table that no other program can flush needs Linux 5.12: %w", err)
	}
	_ = h.socket.SetDeadline(time.Now().Add(checkEvery))
	h.knowsSockets = h.refill(held, []chain{{nftables.Chain{Name: "trial"}, []rule{accept("sockets", isForAnotherProgram())}}}) == nil
	if err := h.mend(l); err != nil {
		return nil, errors.Join(err, h.close())
	}
	return h, nil
}

// mend follows the machine's interfaces.
func (h *heldTable) mend(l layout) error {
	_ = h.socket.SetDeadline(time.Now().Add(checkEvery)) // if it is closed, what follows says so
	err := errors.Join(
		h.refill(held, slices.Concat(l.chains(), unlistedChains(), l.nearChains(), l.outsideChains(h.knowsSockets), markingChains(h.knowsSockets), l.rivals.chains(h.relayPort), h.extra)),
		l.withBridgeChains(func(want []chain) error { return h.mendOther(bridgeHeld, want) }))
	_ = h.mendOther(stackedHeld, l.stackedChains()) // as in raiseStacked
	return err
}

func (h *heldTable) mendOther(table *nftables.Table, want []chain) error {
	if !slices.Contains(h.made, table) {
		if err := nft.MakeOwned(h.socket, table); err != nil {
			return err
		}
		h.made = append(h.made, table)
	}
	return h.refill(table, want)
}

func (h *heldTable) refill(table *nftables.Table, want []chain) error {
	if holds(h.conn, table, want) {
		return nil
	}
	h.conn.FlushTable(table)
	err := fill(h.conn, table, want)
	if err != nil {
		h.discardReplies()
	}
	return err
}

// discardReplies empties the socket, or the next request would take what is left for its answer.
func (h *heldTable) discardReplies() {
	for {
		_ = h.socket.SetDeadline(time.Now().Add(checkPause))
		if _, err := h.socket.Receive(); errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, os.ErrClosed) {
			return
		}
	}
}

func (h *heldTable) close() error { return h.conn.CloseLasting() }

// hopLimitChain gives the machine's own packets their hop limit back. A firewall may
// set that of all packets, and the device would then take these for a guest's.
func hopLimitChain() chain {
	restore := func(version byte, field expr.Payload) rule {
		field.OperationType, field.SourceRegister, field.Base, field.Len = expr.PayloadWrite, 1, expr.PayloadBaseNetworkHeader, 1
		return accept(fmt.Sprint("family ", version), leavesBy(Device), isNotForwarded(), meta(expr.MetaKeyNFPROTO, version),
			[]expr.Any{&expr.Immediate{Register: 1, Data: []byte{hopLimit}}, &field})
	}
	return filter("hop_limit", nftables.ChainHookPostrouting, nftables.ChainPolicyAccept, []rule{
		restore(unix.NFPROTO_IPV4, expr.Payload{Offset: 8, CsumType: expr.CsumTypeInet, CsumOffset: 10}),
		restore(unix.NFPROTO_IPV6, expr.Payload{Offset: 7}),
	}).at(math.MaxInt16)
}

// inputChain keeps the network from posing as the tunnel, and from reaching a port of ours.
func inputChain(port uint16) chain {
	rules := []rule{accept("loopback", comesBy("lo")), accept("the tunnel", comesBy(Device))}
	for _, p := range privateRanges { // a socket keeps the device's address if another firewall turns its packets to a local host
		rules = append(rules, accept(fmt.Sprint("replies from ", p), comesFrom(p), hasDirection(replyDirection), hasStatus(masked|redirected)))
	}
	for _, f := range families {
		rules = append(rules, drop(fmt.Sprint("to ", f.address), goesTo(netip.PrefixFrom(f.address, f.address.BitLen()))))
	}
	for _, protocol := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
		rules = append(rules, drop("to the relay of look-ups", isProtocol(protocol), goesToPort(port)))
	}
	return filter("input", nftables.ChainHookInput, nftables.ChainPolicyAccept, rules)
}
