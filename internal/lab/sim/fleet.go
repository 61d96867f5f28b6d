package sim

import (
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/fleet/usage"
)

const (
	firstRelayID = 100
	// warmUp lets the exits find each other before any client starts.
	warmUp = time.Second
)

// authority is the operator, whose records reach every exit at once.
type authority struct {
	signer  fleet.Signer
	cards   []fleet.Exit
	ranking fleet.Ranking // of all relays; see relaysOf
	names   fleet.NameList
	zone    []byte // signed, or nil
	moves   int
	// shuffled, unless zero, seeds an order of the relays for each account, as a real fleet has.
	shuffled uint64
	retired  []*fleet.Record // of exits
	revoked  []fleet.AccountID
	expires  time.Time // every account
}

func (w *world) build(p plan) {
	w.addRelays(w.Relays())
	w.addExits(p)
	for range p.clients {
		c := w.addClient(w.Random.Perm(p.exits))
		w.After(warmUp, func() {
			c.start(false)
			c.work(p.habit)
		})
	}
}

func (w *world) addRelays(addrs []netip.AddrPort) {
	for i, addr := range addrs {
		entry := fleet.Relay{ID: uint16(firstRelayID + i), Revision: 1, Addr: addr, Secret: carrier.Secret{1}, Pin: carrier.Pin{1}, ServerName: "relay.example"}
		w.relays = append(w.relays, &relay{Relay: entry, process: w.newProcess()})
	}
	w.signRelays()
}

func (w *world) signRelays() {
	w.ranking = fleet.Ranking{}
	for _, r := range w.relayEntries() {
		w.ranking.Ranked = append(w.ranking.Ranked, must(w.signer.SignRecord(fleet.Record{Revision: r.Revision, Relay: &r})))
	}
}

// relaysOf gives accounts different relays, if there are more than each is told of.
func (w *world) relaysOf(a fleet.Account) fleet.Ranking {
	ranking := w.ranking
	if all := ranking.Ranked; len(all) > fleet.RelaysPerAccount {
		first := int(a.ID) % len(all)
		ranking.Ranked = slices.Concat(all[first:], all[:first])
	}
	if w.shuffled != 0 {
		own := slices.Clone(ranking.Ranked)
		rand.New(rand.NewPCG(w.shuffled, uint64(a.ID))).Shuffle(len(own), func(i, j int) { own[i], own[j] = own[j], own[i] })
		ranking.Ranked = own
	}
	return ranking
}

func (w *world) addExits(p plan) {
	for i := range p.exits {
		id := uint16(i + 1)
		key := must(ecdh.X25519().NewPrivateKey(append(make([]byte, 30), byte(id), 0)))
		certificate := fleet.Certificate{Role: fleet.RoleExit, ID: id, Key: [32]byte(key.PublicKey().Bytes())}
		card := fleet.Exit{ID: id, Key: certificate.Key, Card: w.signer.SignCertificate(certificate), Zone: fmt.Sprint(i % p.zones)}
		node := &nodefile.Node{
			Identity: &fleet.Identity{Authority: w.signer.Public(), Role: fleet.RoleExit, ID: id, NoiseKey: key, Certificate: card.Card},
			Settings: nodefile.Defaults(fleet.RoleExit), Record: &fleet.Record{Exit: &card},
		}
		node.DrainTime = p.drainTime
		x := &exitNode{w: w, name: fmt.Sprint("exit", id), node: node, certificate: certificate, hurtUntil: -1}
		x.start(0, false)
		w.cards, w.exits = append(w.cards, card), append(w.exits, x)
	}
}

// addClient gives it an invite that names the first few of those exits.
func (w *world) addClient(exits []int) *client {
	account := fleet.Account{ID: fleet.AccountID(len(w.clients) + 1)}
	invite := &fleet.Invite{Account: account, Authority: w.signer.Public(), Token: w.signer.SignToken(account), Key: w.signer.AccountKey(account.ID)}
	for _, r := range w.relaysOf(account).Ranked[:min(len(w.relays), fleet.RelaysPerAccount)] {
		invite.Relays = append(invite.Relays, *r.Relay)
	}
	for _, i := range exits[:min(len(exits), fleet.ExitsPerInvite)] {
		invite.Exits = append(invite.Exits, w.exits[i].certificate)
	}
	c := newClient(w, account.ID, invite)
	w.clients = append(w.clients, c)
	return c
}

func (w *world) relayEntries() (entries []fleet.Relay) {
	for _, r := range w.relays {
		entries = append(entries, r.Relay)
	}
	return entries
}

// relayAt returns nil for an address that no relay has any more.
func (w *world) relayAt(addr netip.AddrPort) *relay {
	if i := slices.IndexFunc(w.relays, func(r *relay) bool { return r.serves(addr) }); i >= 0 {
		return w.relays[i]
	}
	return nil
}

// readdress moves a relay, which its accounts then learn through the tunnel.
func (w *world) readdress(old netip.AddrPort) {
	moved := w.relayAt(old)
	if moved == nil {
		return
	}
	w.moves++
	moved.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(w.moves), byte(1 + w.moves>>8)}), old.Port())
	moved.Revision++
	if err := w.Fault(w.Stats().Follow(old, moved.Addr)); err != nil {
		panic(err)
	}
	w.signRelays()
	w.publish()
}

func (w *world) publish() {
	for _, x := range w.exits {
		x.run.do(x.run.FleetChanged)
	}
}

// The rest implements exit.Fleet. An exit keeps no session on disk, so an empty
// one only means that it cannot admit anyone before it has met another exit.

func (r *exitRun) Ready() bool                          { return r.w.Now >= r.readyAt && !r.ignorant }
func (r *exitRun) Usage() *usage.Meter                  { return new(usage.Meter) } // no simulated account has a quota
func (r *exitRun) Revoked(id fleet.AccountID) bool      { return slices.Contains(r.w.revoked, id) }
func (r *exitRun) ServerNames() fleet.NameList          { return r.w.names }
func (r *exitRun) Relays(a fleet.Account) fleet.Ranking { return r.w.relaysOf(a) }

func (r *exitRun) Terms(a fleet.Account) fleet.Account {
	if !r.w.expires.IsZero() {
		a.Expires = r.w.expires
	}
	return a
}

func (r *exitRun) RetiredExits(have []byte) []byte {
	return fleet.NewRoster([32]byte{}, r.w.retired).RetiredExits(have)
}
