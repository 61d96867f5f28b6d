package directory

import (
	"context"
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
)

// Exits, relays, the service and the operator all even their copies of the log with an exit by the same four calls.
// The caller sends a digest of each bucket, gets the exit's ids in those that differ, and fetches what it
// lacks. It offers the ids that the exit lacks, and pushes those that it still wants. So no item travels twice.
const (
	pathCompare = "/v2/compare"
	pathFetch   = "/v2/fetch"
	pathOffer   = "/v2/offer"
	pathPush    = "/v2/push"

	// A page starts small, so that a slow link makes progress and a stalled one is noticed. It doubles while calls are quick.
	firstFetch, maxFetch   = 8, 256 // items
	quickCall              = 250 * time.Millisecond
	maxFetched             = 4 << 20
	maxOffer               = 256
	firstPushed, maxPushed = 16 << 10, 256 << 10 // bytes
	// maxRounds bounds how often a pull starts again because the exit has dropped an item meanwhile.
	maxRounds = 16
)

var errMalformed = errors.New("the message is malformed")

// A list is a body that is not JSON: byte strings, each after its length as a uvarint.
type list [][]byte

func (l list) encode() (body []byte) {
	size := 0
	for _, p := range l {
		size += 4 + len(p)
	}
	body = make([]byte, 0, size)
	for _, p := range l {
		body = entry.AppendPrefixed(body, p)
	}
	return body
}

// maxList keeps a body of empty strings from taking 24 times its size in memory.
const maxList = 1 << 12

func (l *list) decode(body []byte) error {
	for len(body) > 0 {
		p, rest, ok := entry.CutPrefixed(body)
		if !ok || len(*l) == maxList {
			return errMalformed
		}
		*l, body = append(*l, p), rest
	}
	return nil
}

// at is empty beyond the end.
func (l list) at(i int) []byte {
	if i < len(l) {
		return l[i]
	}
	return nil
}

func joinIDs(ids []entry.ID) (p []byte) {
	for _, id := range ids {
		p = append(p, id[:]...)
	}
	return p
}

func splitIDs(p []byte) (ids []entry.ID) {
	for ; len(p) >= len(entry.ID{}); p = p[len(entry.ID{}):] {
		ids = append(ids, entry.ID(p))
	}
	return ids
}

// A Holder is a copy of the log, or of a part. Its methods are as a ledger.View's.
type Holder interface {
	Digests() (*entry.Digests, error)
	IDs(buckets []byte) ([]entry.ID, error)
	Wanted(ids []entry.ID) ([]entry.ID, error)
	Items(ids []entry.ID, limit int) ([][]byte, error)
}

// A Difference is how an exit's items differ from the caller's.
type Difference struct {
	CaughtUp       bool // the exit had, before it was compared
	Missing, Extra []entry.ID
}

// Compare finds what h lacks and may want, and what the exit lacks.
func (c *Client) Compare(ctx context.Context, h Holder) (d Difference, err error) {
	digests, err := h.Digests()
	if err != nil {
		return d, err
	}
	reply, err := call[list](ctx, c, pageTimeout, pathCompare, list{joinIDs(digests[:])})
	if err != nil {
		return d, err
	}
	d.CaughtUp = len(reply.at(0)) > 0
	c.compared.Store(string(reply.at(3)))
	buckets, theirs := reply.at(1), splitIDs(reply.at(2))
	if len(buckets) > entry.Buckets {
		return d, errMalformed
	} else if len(buckets) == 0 {
		return d, nil
	}
	ours, err := h.IDs(buckets)
	if err != nil {
		return d, err
	}
	d.Extra = Without(ours, theirs)
	d.Missing, err = h.Wanted(Without(theirs, ours))
	return d, err
}

// Without returns those of ids that are not among others, in order.
func Without(ids, others []entry.ID) []entry.ID {
	skip := make(map[entry.ID]bool, len(others))
	for _, id := range others {
		skip[id] = true
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id entry.ID) bool { return skip[id] })
}

// A Turn lets calls to many exits go one at a time. It has a capacity of one, or is nil for no limit.
type Turn chan struct{}

// Take runs f in its turn.
func (t Turn) Take(ctx context.Context, f func() error) error {
	if t != nil {
		select {
		case t <- struct{}{}:
			defer func() { <-t }()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return f()
}

// Pull gives add all that the exit had at a comparison and h lacks, or what has replaced it since. It
// takes a turn for each page, and returns the last comparison.
func (c *Client) Pull(ctx context.Context, h Holder, d Difference, turn Turn, add func(items ...[]byte) error) (_ Difference, err error) {
	for range maxRounds {
		if complete, err := c.fetch(ctx, h, d.Missing, turn, add); err != nil || complete {
			return d, err
		}
		if d, err = c.Compare(ctx, h); err != nil {
			return d, err
		}
	}
	return d, errors.New("the exit does not give the records that it lists")
}

func (c *Client) fetch(ctx context.Context, h Holder, ids []entry.ID, turn Turn, add func(items ...[]byte) error) (complete bool, err error) {
	complete = true
	for size := firstFetch; len(ids) > 0 && err == nil; {
		err = turn.Take(ctx, func() error {
			page := ids[:min(size, len(ids))]
			wanted, err := h.Wanted(page) // another exit may have brought them by now
			if ids = ids[len(page):]; err != nil || len(wanted) == 0 {
				return err
			}
			began := time.Now()
			items, err := call[list](ctx, c, pageTimeout, pathFetch, list{joinIDs(wanted)})
			if err != nil {
				return err
			} else if len(items) == 0 || len(items) > len(wanted) {
				return errMalformed
			}
			if took := time.Since(began); took < quickCall {
				size = min(2*size, maxFetch)
			} else if took > pageTimeout/4 {
				size = max(size/2, 1)
			}
			if len(items) < len(wanted) {
				ids = append(wanted[len(items):], ids...)
			}
			complete = complete && !slices.ContainsFunc(items, isEmpty)
			return add(passable(items, complete)...)
		})
	}
	return complete, err
}

func isEmpty(item []byte) bool { return len(item) == 0 }

// passable returns the items of a page that may take effect. Once a transfer has missed an item,
// which may have been a revocation, news of nodes waits for the next.
func passable(items [][]byte, complete bool) [][]byte {
	return slices.DeleteFunc(items, func(item []byte) bool { return isEmpty(item) || !complete && isOfNodes(item) })
}

func isOfNodes(item []byte) bool {
	if !entry.Is(item) {
		_, err := ledger.ParseClaim(item)
		return err == nil
	}
	e, err := entry.Parse(item)
	return err == nil && e.Table == entry.Nodes
}

// Push gives the exit those of h's items with these ids that it wants. It is not complete if h has dropped one meanwhile.
func (c *Client) Push(ctx context.Context, h Holder, ids []entry.ID) (complete bool, _ error) {
	size := firstPushed
	for complete = true; len(ids) > 0; {
		offered := ids[:min(maxOffer, len(ids))]
		reply, err := call[list](ctx, c, pageTimeout, pathOffer, list{joinIDs(offered)})
		if err != nil {
			return false, err
		}
		wanted := Without(offered, Without(offered, splitIDs(reply.at(0))))
		items, err := h.Items(wanted, size)
		if err != nil {
			return false, err
		}
		ids, complete = append(wanted[len(items):], ids[len(offered):]...), complete && !slices.ContainsFunc(items, isEmpty)
		if items = passable(items, complete); len(items) > 0 {
			began := time.Now()
			if _, err := call[list](ctx, c, pageTimeout, pathPush, list(items)); err != nil {
				return false, err
			}
			if time.Since(began) < pageTimeout/8 {
				size = min(2*size, maxPushed)
			}
		}
	}
	return complete, nil
}

// Stored returns why the exit's disk lacks some item that the exit has, or "". It asks by a push of nothing.
// An exit that has restarted since the last Compare may have lost what it had then, or was given.
func (c *Client) Stored(ctx context.Context) (fault string, err error) {
	reply, err := call[list](ctx, c, pageTimeout, pathPush, list{})
	if run := string(reply.at(1)); run != "" && run != c.compared.Load() {
		return ledger.ErrLost.Error(), nil
	}
	return Load{DiskFault: string(reply.at(0))}.Sane().DiskFault, err
}

// inService completes a call that a retired node may not make. A relay sees only what it is to carry.
func (s *Server) inService(handle func(caller member, v ledger.View, in list) (list, error)) func(member, *list) (list, error) {
	return func(caller member, in *list) (list, error) {
		if caller.role != fleet.RoleService && s.ledger.Retired(caller.id) {
			return nil, errRetired
		} else if caller.role == fleet.RoleRelay {
			return handle(caller, s.ledger.Carried(), *in)
		}
		return handle(caller, s.ledger.All(), *in)
	}
}

func (s *Server) compare(_ member, v ledger.View, in list) (list, error) {
	theirs := splitIDs(in.at(0))
	if len(theirs) != entry.Buckets {
		return nil, errMalformed
	}
	var caughtUp []byte
	if s.host.Ready() {
		caughtUp = []byte{1}
	}
	ours, _ := v.Digests()
	buckets := ours.Differing((*entry.Digests)(theirs))
	ids, err := v.IDs(buckets)
	return list{caughtUp, buckets, joinIDs(ids), []byte(s.run)}, err
}

func (s *Server) fetch(caller member, v ledger.View, in list) (list, error) {
	ids := splitIDs(in.at(0))
	if len(ids) > maxFetch {
		return nil, errMalformed
	}
	if caller.role == fleet.RoleRelay { // it fetches only once it has pushed all
		s.deliveries.ended(caller.id)
	}
	items, err := v.Items(ids, maxFetched)
	if caller.role == fleet.RoleExit || caller.role == fleet.RoleRelay { // the service's database may be on this exit's own disk
		s.PassedOn(ids[:len(items)])
	}
	for i, item := range items {
		if caller.role == fleet.RoleRelay && len(item) > 0 {
			items[i] = s.packer.pack(ids[i], item)
		}
	}
	return items, err
}

func (s *Server) offer(_ member, v ledger.View, in list) (list, error) {
	wanted, err := v.Wanted(splitIDs(in.at(0)))
	return list{joinIDs(wanted)}, err
}

func (s *Server) push(caller member, _ ledger.View, in list) (list, error) {
	if len(in) == 0 {
		if caller.role == fleet.RoleOperator { // even if another exit brought its change first
			s.writers.note("")
		}
		if fault := s.ledger.Saved(); fault != nil {
			return list{[]byte(fault.Error())}, nil
		}
		return list{nil, []byte(s.run)}, nil
	}
	switch caller.role {
	case fleet.RoleOperator:
		return nil, s.addFromOperator(in)
	case fleet.RoleExit:
		return nil, s.host.Add(in...)
	case fleet.RoleService:
		s.addSound(in)
	case fleet.RoleRelay:
		s.addParcels(in)
	default:
		return nil, errors.New("the role " + caller.role.String() + " may not push")
	}
	return nil, nil
}

// addSound passes over an item that is damaged or forged, which must not keep the others out.
func (s *Server) addSound(items [][]byte) {
	if s.host.Add(items...) == nil {
		return
	}
	for _, item := range items {
		_ = s.host.Add(item)
	}
}

func (s *Server) addParcels(parcels [][]byte) {
	var items [][]byte
	for _, p := range parcels {
		items = append(items, s.packer.open(p)...)
	}
	wanted := slices.DeleteFunc(slices.Clone(items), func(item []byte) bool { return !s.wants(item) })
	s.addSound(items)
	if len(slices.DeleteFunc(wanted, s.wants)) > 0 {
		s.deliveries.progressed(time.Now())
	}
}

func (s *Server) wants(item []byte) bool { return s.ledger.Wants(entry.IDOf(item)) }
