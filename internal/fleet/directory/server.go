package directory

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/fleet/usage"
)

var errRetired = errors.New("this node has been retired")

// A Host is the exit that a Server speaks for. It is called from many goroutines.
type Host interface {
	// Add puts records in the ledger, and acts on those that are news.
	Add(signed ...[]byte) error
	// Displace is as ledger.Ledger's, for a record that has yet to be verified.
	Displace(signed []byte) error
	// Met reports whether another exit has ever answered this one.
	Met(*fleet.Exit) bool
	// Ready reports whether the exit has caught up.
	Ready() bool
	// Status leaves Relays and Moves to the server.
	Status() Status
	Usage() *usage.Meter
	Deposits() *Deposits
	// Ceded is as a Receipt's.
	Ceded(to fleet.NodeID) uint64
	// Unseen returns the other exits that did not answer the last visit.
	Unseen() []fleet.NodeID
}

// A Server is one exit's directory.
type Server struct {
	self         fleet.NodeID
	fileExits    []*fleet.Record
	host         Host
	ledger       *ledger.Ledger
	packer       *packer
	callers      callers
	refusedMoves *share.Quota[member] // only counts them
	http         *http.Server
	done         chan struct{}

	returned  sync.Map    // has the id of each exit that has given this one's counts back
	relayKeys sync.Map    // by id, the key of the last relay to bring the record that the ledger has
	inherited atomic.Bool // the counts come from a process that still runs, and adds to them

	mu     sync.Mutex
	relays map[fleet.NodeID]sighting
}

type sighting struct {
	at   time.Time
	load Load
}

// Serve serves the directory until Close.
func Serve(listener net.Listener, node *nodefile.Node, l *ledger.Ledger, host Host, shares *share.Registry) *Server {
	id := node.Identity
	s := &Server{self: id.ID, host: host, ledger: l, callers: newCallers(shares), done: make(chan struct{}), relays: map[fleet.NodeID]sighting{}}
	s.packer, s.fileExits = newPacker(node.RosterKey, l), node.Exits
	s.refusedMoves = share.NewQuota[member]("moves of relays", 1)
	shares.Add(s.refusedMoves)
	mux := http.NewServeMux()
	route(s, mux, pathAnnounce, s.announce, fleet.RoleRelay)
	route(s, mux, pathSwap, s.swap, fleet.RoleRelay)
	route(s, mux, pathHello, s.hello, fleet.RoleExit)
	route(s, mux, pathDeposit, s.deposit, fleet.RoleExit)
	route(s, mux, pathPull, s.pull, fleet.RoleExit, fleet.RoleOperator)
	route(s, mux, pathPush, s.push, fleet.RoleExit, fleet.RoleOperator)
	route(s, mux, pathStatus, s.status, fleet.RoleOperator, fleet.RoleMonitor)
	route(s, mux, pathUsage, s.usage, fleet.RoleExit, fleet.RoleOperator)
	route(s, mux, pathQuotas, s.quotas, fleet.RoleExit)
	route(s, mux, pathKept, s.kept, fleet.RoleExit)
	route(s, mux, pathCounts, s.counts, fleet.RoleExit)
	route(s, mux, pathList, s.list, fleet.RoleMonitor)
	s.http = &http.Server{
		Handler:           mux,
		ConnContext:       s.callers.accepted,
		ConnState:         s.callers.changed,
		ReadHeaderTimeout: 5 * time.Second, // the TLS handshake too
		ReadTimeout:       2 * pageTimeout,
		WriteTimeout:      2 * pageTimeout,
		IdleTimeout:       2 * idleTimeout,
		MaxHeaderBytes:    4 << 10,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug), // port scans
	}
	config := id.ServerTLS(fleet.RoleExit, fleet.RoleRelay, fleet.RoleOperator, fleet.RoleMonitor)
	go func() {
		defer close(s.done)
		_ = s.http.Serve(tls.NewListener(listener, config)) // until Close
	}()
	return s
}

// Shutdown lets the calls under way end, and takes no others. It does not wait.
func (s *Server) Shutdown() {
	go func() { _ = s.http.Shutdown(context.Background()) }()
}

// Close stops the server and drops its connections.
func (s *Server) Close() error {
	err := s.http.Close()
	<-s.done
	return err
}

// route serves one call to callers in the given roles.
func route[In, Out any](s *Server, mux *http.ServeMux, path string, handle func(caller member, in *In) (Out, error), roles ...fleet.Role) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		role, caller := fleet.PeerOf(*r.TLS)
		if !slices.Contains(roles, role) {
			http.Error(w, "not for the role "+role.String(), http.StatusForbidden)
			return
		}
		retired, limit := s.ledger.Retired(caller), int64(maxBody)
		if role == fleet.RoleMonitor { // its number is no node's
			if retired, limit = false, maxGreeting; s.ledger.Revoked(fleet.AccountID(caller)) {
				http.Error(w, "this monitor has been revoked", http.StatusForbidden)
				return
			}
		}
		if retired || !s.callers.admit(r, member{role: role, id: caller}) {
			w.Header().Set("Connection", "close")
		}
		if retired || role == fleet.RoleRelay {
			limit = maxGreeting
		}
		var in In
		var out Out
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit)).Decode(&in)
		if err == nil {
			out, err = handle(member{role, caller, string(r.TLS.PeerCertificates[0].RawSubjectPublicKeyInfo)}, &in)
		}
		switch {
		case errors.Is(err, errRetired):
			http.Error(w, err.Error(), http.StatusForbidden)
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
		default:
			_ = json.NewEncoder(w).Encode(out) // a caller that has gone will ask again
		}
	})
}

// meet takes in the records that a node brings, and returns the node's own.
func (s *Server) meet(caller member, signed ...[]byte) (*fleet.Record, error) {
	if !s.ledger.Retired(caller.id) {
		if err := s.addFrom(caller, signed); err != nil {
			return nil, err
		}
	}
	own := s.ledger.Node(caller.id)
	if own == nil {
		return nil, errors.New("the caller did not send its own record")
	}
	return own, nil
}

func (s *Server) announce(caller member, in *announcement) (announceReply, error) {
	relay := caller.id
	own, err := s.meet(caller, s.vet(relay, in.Records)...)
	if err != nil {
		return announceReply{}, err
	}
	caughtUp := s.host.Ready()
	records := []*fleet.Record{own}
	if own.State != fleet.Retired {
		records = append(records, s.ledger.ExitRecords()...)
		s.mu.Lock()
		// The machine that a relay has left must not speak for the one that it is on.
		if last := s.relays[relay]; in.Load.Behind == "" || last.load.Behind != "" || time.Since(last.at) > 2*AnnounceInterval {
			s.relays[relay] = sighting{time.Now(), in.Load.Sane()}
		}
		s.mu.Unlock()
	}
	out := announceReply{Digest: ledger.Digest(records...), CaughtUp: caughtUp}
	if own.State != fleet.Retired {
		out.Testimony = s.host.Deposits().exchange(in.Testimony)
		out.Parcels, out.Unseen = s.packer.compare(in.Parcels), s.host.Unseen()
		out.SameParcels = out.Parcels == nil
	}
	if out.Digest != in.Seen {
		out.Records = ledger.Signed(records)
	}
	return out, nil
}

func (s *Server) hello(exit member, in *hello) (HelloReply, error) {
	own, err := s.meet(exit, in.Record)
	if err != nil {
		return HelloReply{}, err
	}
	out := HelloReply{Record: own.Signed, Retired: own.State == fleet.Retired}
	if !out.Retired {
		out.CaughtUp = s.host.Ready()
		out.Digest = s.ledger.Digests().Sum()
		out.Deposit = new(s.host.Deposits().serial(exit.id))
		out.Witnessed, out.Informed = s.host.Deposits().Latest(exit.id)
		out.Quotas, out.Kept = s.host.Usage().HasQuotas(), s.host.Usage().HasKept()
		out.WantsCounts = s.wantsCounts(exit.id)
	}
	return out, nil
}

func (s *Server) pull(caller member, in *pull) (pullReply, error) {
	if s.ledger.Retired(caller.id) {
		return pullReply{}, errRetired
	}
	out := pullReply{Next: max(in.From, 0)}
	digests := s.ledger.Digests()
	for size := 0; out.Next < ledger.Buckets && size < pageSize; out.Next++ {
		if digests[out.Next] == in.Digests[out.Next] {
			continue
		}
		out.Buckets = append(out.Buckets, out.Next)
		for _, r := range s.ledger.Bucket(out.Next) {
			out.Records = append(out.Records, r.Signed)
			size += len(r.Signed)
		}
	}
	return out, nil
}

func (s *Server) push(caller member, in *push) (struct{}, error) {
	if s.ledger.Retired(caller.id) {
		return struct{}{}, errRetired
	}
	return struct{}{}, s.addFrom(caller, in.Records)
}

func (s *Server) status(caller member, _ *struct{}) (Status, error) {
	status := s.host.Status()
	if caller.role == fleet.RoleOperator { // their records hold secrets
		status.Moves = s.moves()
	}
	status.Relays = s.Relays()
	return status, nil
}

// Relays returns each relay's last announcement.
func (s *Server) Relays() (all []RelaySeen) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, seen := range s.relays {
		all = append(all, RelaySeen{id, time.Since(seen.at), seen.load})
	}
	return all
}

// InheritRelays takes the Relays of the exit's last process, before any has called this one.
func (s *Server) InheritRelays(all []RelaySeen) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seen := range all {
		s.relays[seen.ID] = sighting{time.Now().Add(-seen.Age), seen.Load}
	}
}
