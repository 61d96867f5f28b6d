package egress

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/sockerr"
)

const (
	// One port in queryShare is for the exit's own queries, and never for a flow. A
	// resolver may answer after the query's socket is closed, and its answer names
	// somebody's destination. They are the same at every exit, since several may share a machine.
	queryShare = 8
	// One descriptor in spareShare may go to a dial's further addresses.
	spareShare = 8
)

// lookups shares out the sockets that it takes to reach names.
type lookups struct {
	ports           []uint16 // for queries
	queries, spares *share.Quota[fleet.AccountID]
	uncharged       func(n int)
	source          func(server netip.Addr) netip.Addr // zero leaves it to the system
	questions       questions
}

func newLookups(r portRange, withheld *portSet, descriptors int, uncharged func(int)) *lookups {
	l := &lookups{uncharged: uncharged, spares: share.NewQuota[fleet.AccountID]("connection attempts", int64(descriptors/spareShare))}
	l.source = func(netip.Addr) netip.Addr { return netip.Addr{} }
	for i := range r.size() {
		if port := r.low + uint16(i); port%queryShare == 0 && !withheld.has(port) {
			l.ports = append(l.ports, port)
		}
	}
	// The rest leave a port that is drawn at random a fair chance of being free.
	l.queries = share.NewQuota[fleet.AccountID]("look-ups", int64((len(l.ports)+1)/2))
	return l
}

// accountLookups implements reach.Sockets for one user of an account.
type accountLookups struct {
	*lookups
	who member
}

func (l accountLookups) TakeSpare() bool {
	ok := l.spares.TakeFor(l.who, 1)
	if ok {
		l.uncharged(1)
	}
	return ok
}

func (l accountLookups) ReturnSpare() {
	l.spares.ChargeFor(l.who, -1)
	l.uncharged(-1)
}

func (l accountLookups) Source(server netip.Addr) netip.Addr { return l.source(server) }

func (l accountLookups) DialResolver(ctx context.Context, from netip.Addr, server string) (net.Conn, error) {
	for {
		if l.queries.TakeFor(l.who, 1) {
			conn, err := l.dialFromQueryPort(ctx, from, server)
			if err == nil {
				return query{conn.(*net.UDPConn), sync.OnceFunc(func() { l.queries.ChargeFor(l.who, -1) })}, nil
			}
			l.queries.ChargeFor(l.who, -1)
			if !errors.Is(err, sockerr.AddrInUse) {
				return nil, err
			}
		}
		if !ctxtime.Sleep(ctx, portRetry+rand.N(portRetry)) {
			return nil, ctx.Err()
		}
	}
}

func (l *lookups) dialFromQueryPort(ctx context.Context, from netip.Addr, server string) (conn net.Conn, err error) {
	for range bindTries {
		dialer := net.Dialer{LocalAddr: &net.UDPAddr{IP: from.AsSlice(), Port: int(l.ports[rand.N(len(l.ports))])}}
		if conn, err = dialer.DialContext(ctx, "udp", server); !errors.Is(err, sockerr.AddrInUse) {
			break
		}
	}
	return conn, err
}

// A query is a socket that counts against its account until it is closed.
type query struct {
	*net.UDPConn
	release func()
}

func (q query) Close() error {
	defer q.release()
	return q.UDPConn.Close()
}
