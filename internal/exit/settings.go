package exit

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/fleet"
	logentry "larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/firewall"
	"larchway.example/larchway/internal/fleet/gossip"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// settings is how the exit follows what the authority has signed for it.
type settings struct {
	latest  atomic.Pointer[nodefile.Node] // nil until some have come
	pending atomic.Pointer[string]        // what is not in effect, and why

	mu          sync.Mutex
	rules       *firewall.Rules // on the sockets
	rulesFault  error
	refuser     firewall.Refuser
	denials     denials
	domestic    uint64      // the serial of the list of domestic sites that the exit gives out
	firstCaught atomic.Bool // the settings that came with the first catching up are in effect
	listening   atomic.Bool // see listenForLaterExits
}

// current returns the node with the latest settings that it has heard, whereas x.node is as it started.
func (x *Exit) current() *nodefile.Node { return cmp.Or(x.settings.latest.Load(), x.node) }

// withStoredSettings returns the node as the settings in its state folder have it, which may be later than its file.
func withStoredSettings(cfg Config) (*nodefile.Node, error) {
	_, stored := ledger.Own(cfg.StateDir, cfg.Node.Identity)
	node, err := cfg.Node.Updated(nil, stored)
	if err != nil {
		return nil, err
	}
	if keys := node.Differences(node.Role, cfg.Node.Settings); len(keys) > 0 && cfg.Log != nil {
		cfg.Log.Warn(`"larchway node set" has changed these settings since the file was written, so its values do not count`, "settings", keys)
	}
	return node, nil
}

// followSettings puts the latest settings into effect, and fits the firewall and the operator's ways in to the fleet.
func (x *Exit) followSettings() {
	s, records := &x.settings, x.fleet.Records()
	s.mu.Lock()
	defer s.mu.Unlock()
	was := x.current()
	node, fault := was.Updated(nil, records.Settings(was.ID))
	if fault != nil {
		node = was
	} else if node.Revision() != was.Revision() {
		s.latest.Store(node)
		x.egress.SetPolicy(egress.Policy{Allow: node.AllowDest, AllowSMTP: node.AllowSMTP, Machine: node.Machine()})
		x.log.Info("the operator has signed new settings", "changed", node.Differences(node.Role, was.Settings))
	}
	x.egress.SetControlPorts(x.controlPorts())
	s.denials = x.followDenials(s.denials)
	if list, ok := records.CellAfter(logentry.Domestic, 0, logentry.SignedList, s.domestic); ok {
		s.domestic = list.Stamp
		x.egress.SetDomestic(list.Stamp, list.Value)
	}
	rules := firewall.For(node.Addr().Addr(), &node.Settings, records)
	if s.listening.Load() {
		rules.Control = nil
	}
	if !reflect.DeepEqual(&rules, s.rules) {
		s.rules, s.rulesFault = &rules, x.attach(rules)
		if len(rules.Unplaced) > 0 {
			s.rulesFault = errors.Join(s.rulesFault, fmt.Errorf("its firewall leaves ports open, since it lacks the --machine addresses of nodes %v", rules.Unplaced))
		}
	}
	waiting := node.NeedRestart(x.node.Settings)
	if len(waiting) > 0 {
		fault = errors.Join(fault, fmt.Errorf("it takes up %s when it is restarted", strings.Join(waiting, ", ")))
	}
	var note string
	if err := errors.Join(fault, s.rulesFault); err != nil {
		note = err.Error()
	}
	if *s.pending.Swap(&note) != note && note != "" {
		x.log.Warn("some settings are not in effect", "reason", note)
	}
}

// startHidden keeps the TCP ports silent between their binding and the first followSettings.
// A connection that began meanwhile would keep the lack of a filter.
func (x *Exit) startHidden() {
	if !x.node.Firewall || x.succeeded {
		return
	}
	for _, addr := range []netip.AddrPort{x.node.BindAddr(), fleet.DirectoryAddr(x.node.BindAddr())} {
		x.cfg.Process.Sockets().PrepareTCP(addr.String(), func(fd uintptr) error {
			_ = firewall.Localhost.Attach(fd) // followSettings reports it if filters fail here
			return nil
		})
	}
}

func (x *Exit) attach(rules firewall.Rules) error {
	sockets, own := x.cfg.Process.Sockets(), x.node.BindAddr()
	err := errors.Join(
		sockets.Control("udp "+own.String(), rules.Trunks.Attach),
		sockets.Control("tcp "+own.String(), rules.Mesh.Attach),
		sockets.Control("tcp "+fleet.DirectoryAddr(own).String(), rules.Control.Attach))
	if err != nil {
		return fmt.Errorf("its firewall leaves a port open: %w", err)
	}
	if x.node.Addr().Addr().IsLoopback() {
		return nil // no scan comes there
	}
	if err := x.settings.refuser.Follow(rules, own); err != nil {
		return fmt.Errorf("a scan can tell its silent ports from closed ones: %w", err)
	}
	return nil
}

// stopRefusing is for a process that no longer follows the fleet, and so would refuse new nodes.
func (x *Exit) stopRefusing() {
	x.settings.mu.Lock()
	defer x.settings.mu.Unlock()
	x.settings.refuser.Close()
}

// isFamiliar reports whether an address is one of the network's own. Only a relay's trunk shows where it sends from, if its records do not.
func (x *Exit) isFamiliar(from netip.Addr) bool {
	<-x.started
	if x.ctx.Err() != nil {
		return false
	}
	return x.trunks.HasTrunkFrom(from) || firewall.Familiar(&x.current().Settings, x.fleet.Records()).Admits(from)
}

// listeningTime is long enough for any running exit to have called.
const listeningTime = 10 * time.Second

// listenForLaterExits opens the control port for a moment if only exits on this machine vouch for the records.
// The others may have been replaced while it was down, and the firewall would keep their successors out for good.
func (x *Exit) listenForLaterExits(peers []gossip.Peer) {
	var answered, silent bool
	for _, p := range peers {
		switch beside := p.Addr.Addr() == x.node.Addr().Addr(); {
		case beside:
			answered = answered || p.Alive
		case p.Alive:
			return
		default:
			silent = true
		}
	}
	if answered && silent && !x.succeeded && x.settings.listening.CompareAndSwap(false, true) {
		go func() {
			if ctxtime.Sleep(x.ctx, listeningTime) {
				x.settings.listening.Store(false)
				x.followSettings()
			}
		}()
	}
}

// settledFleet keeps an exit with an old file and an empty disk from admitting anybody on the file's settings.
type settledFleet struct {
	*gossip.Member
	x *Exit
}

func (f settledFleet) Ready() bool {
	ready := f.Member.Ready()
	if caught := &f.x.settings.firstCaught; ready && !caught.Load() {
		f.x.listenForLaterExits(f.Peers())
		f.x.followSettings()
		caught.Store(true)
	}
	return ready
}
