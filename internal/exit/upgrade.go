package exit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/gossip"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/trunk"
	"larchway.example/larchway/internal/upgrade"
)

// When an exit is upgraded, the new process takes the trunks, the links to other
// exits, the standby copies and the state folder. Live sessions stay in the old
// one with their sockets, and it reaches the world through the new. Each session
// id belongs to exactly one process: an older one's claims only ever shrink, and
// all other ids are the head's. So no epoch can open twice. claims.go sees to it that
// no process denies a session which another could serve.
//
// older.go is an older process's side and head.go the head's. This is what they say.
const (
	kindPackets      = upgrade.FirstKind + iota // either way: join packets; towards the relays, the label is the care
	kindNotices                                 // either way: the trunks' notices, in the same form
	kindPeer                                    // either way: an exit's id (2), and a standby.Message to or from it
	kindDigests                                 // either way: of the sender's ledger
	kindRecords                                 // either way: those that may be missing there
	kindState                                   // to a successor, first: a handoverState
	kindClaims                                  // to the head: sessions that are the sender's
	kindLedger                                  // to the head: as kindPeer, for a session that no longer is
	kindReleased                                // to the head: a claim's id
	kindWay                                     // to the head: as a packet, whose data is a slot and 1 if it has keys there
	kindReport                                  // to the head: an olderReport
	kindPorts                                   // to the head: the unsettled UDP ports
	kindClosed                                  // from the head: as packets, carriers that have ended
	kindRelabel                                 // from the head: as packets, new labels
	kindNews                                    // from the head: a headReport
	kindAwaited                                 // to a successor: the ids (16 each) that the sender's older processes will claim
	kindPredecessors                            // to a successor, after the ledgers: standby.Predecessors, the sender too, as if its clock read zero
	kindLoan                                    // from the head, only if asked: UDP ports
	kindUsage                                   // to a successor, after the handoverState: a usage.Bundle that the disk lacks
	kindLast                                    // to the head, after its ledger: the id of a copy that may be the last
	kindRests                                   // from the head, before a loan: its egress.Rests
	kindStop                                    // from the head: it is closing, and awaits a last report
)

// tellEvery is how often the processes compare records, memory and accounts' use.
const tellEvery = 500 * time.Millisecond

type handoverState struct {
	gossip.HandoverState
	Trunks []trunk.Channel      `json:"trunks"`
	Board  *advice.Postings     `json:"board"`
	Losses map[uint16]mesh.Loss `json:"losses"`
}

type claim struct {
	Session join.SessionID  `json:"session"`
	Account fleet.AccountID `json:"account"`
	QuotaMB uint32          `json:"quota_mb"`
}

type olderReport struct {
	Memory     holding      `json:"memory"`
	Sessions   int64        `json:"sessions"`
	Bits       int64        `json:"bits_per_second"`
	Usage      usage.Counts `json:"usage"` // since the last
	WantsPorts bool         `json:"wants_ports"`
	// Seats is how many sessions count against the limit of each account that names one.
	Seats map[fleet.AccountID]int `json:"seats"`
	// Devices are the seats of the sessions whose accounts have a limit on those.
	Devices usage.Seats `json:"devices,omitempty"`
	// Labelled goes with Usage.
	Labelled map[fleet.AccountID]usage.Labelled `json:"labelled"`
}

type headReport struct {
	Memory   holding                   `json:"memory"` // of all the other processes
	Used     usage.Counts              `json:"used"`   // of the claims that have a quota
	Mesh     meshView                  `json:"mesh"`
	Machines map[uint16][]netip.Prefix `json:"machines"`
	Trunks   trunkView                 `json:"trunks"`
	Devices  usage.Seats               `json:"devices,omitempty"` // all that are known, of the accounts in the last olderReport's
}

// A family is what an exit knows of its other processes. The zero value is that of one with none.
type family struct {
	olders
	// head is set once this process is an older one.
	head atomic.Pointer[upgrade.Link]
	// answering is read-locked while a Hello is answered, and guards claims and outdated.
	answering    sync.RWMutex
	claims       map[join.SessionID]claim
	outdated     map[join.SessionID]bool // claims of which another process knows more
	predecessors atomic.Pointer[[]standby.Predecessor]
	mesh         atomic.Pointer[meshView]  // the head's
	trunks       atomic.Pointer[trunkView] // likewise
	followed     atomic.Int64              // when it last turned to a new head, as a session.Time
}

// upgradable is an exit as an upgrade.Node.
type upgradable struct{ *Exit }

func (x upgradable) Identity() string {
	return fmt.Sprintf("exit %d of network %x on %v", x.node.ID, x.node.Authority[:6], x.node.BindAddr())
}

func (x upgradable) Prepare() {
	x.fleet.Lend()
	x.egress.Lend()
}

func (x upgradable) Abandon() {
	x.egress.Reclaim()
	x.fleet.Reclaim()
}

// handleRecords takes the frames by which two processes keep the same records.
func (x *Exit) handleRecords(l *upgrade.Link, kind upgrade.Kind, body []byte) error {
	switch kind {
	case kindDigests:
		return upgrade.Decode(body, func(theirs gossip.Inventory) {
			x.fleet.Reconcile(theirs, func(ours gossip.Inventory) { l.SendJSON(kindDigests, ours) }, func(items [][]byte) { l.SendJSON(kindRecords, items) })
		})
	case kindRecords:
		return upgrade.Decode(body, x.fleet.Add)
	}
	return nil
}

// A meshView is a mesh's links at one moment.
type meshView struct {
	Peers      []standby.Peer            `json:"peers"`
	Neighbours map[uint16]mesh.Neighbour `json:"neighbours"` // of every other exit
}

func (x *Exit) viewMesh() meshView {
	v := meshView{x.mesh.Peers(), map[uint16]mesh.Neighbour{}}
	for _, p := range x.fleet.Peers() {
		v.Neighbours[p.ID], _ = x.mesh.Neighbour(p.ID)
	}
	return v
}

// A packet is relay (2) | carrier (4) | label (4) | length (2) | data.
const packetHeader = 12

var errMalformed = errors.New("malformed frame")

func appendPackets(dst []byte, packets ...trunk.Packet) []byte {
	be := binary.BigEndian
	for _, p := range packets {
		dst = be.AppendUint32(be.AppendUint32(be.AppendUint16(dst, p.Route.Relay), p.Route.Carrier), p.Label)
		dst = append(be.AppendUint16(dst, uint16(len(p.Data))), p.Data...)
	}
	return dst
}

// eachPacket passes on packets whose data points into b.
func eachPacket(b []byte, take func(trunk.Packet)) error {
	for be := binary.BigEndian; len(b) >= packetHeader; {
		end := packetHeader + int(be.Uint16(b[10:]))
		if end > len(b) {
			break
		}
		take(trunk.Packet{Route: trunk.Route{Relay: be.Uint16(b), Carrier: be.Uint32(b[2:])}, Label: be.Uint32(b[6:]), Data: b[packetHeader:end:end]})
		b = b[end:]
	}
	if len(b) > 0 {
		return errMalformed
	}
	return nil
}

func peerFrame(exit uint16, m *standby.Message) []byte {
	return m.Append(binary.BigEndian.AppendUint16(nil, exit))
}

func parsePeerFrame(b []byte, take func(exit uint16, m *standby.Message)) error {
	if len(b) < 2 {
		return errMalformed
	}
	m, err := standby.ParseMessage(b[2:])
	if err == nil {
		take(binary.BigEndian.Uint16(b), &m)
	}
	return err
}
