// Package client carries a Go program's connections through a Larchway
// network.
//
// A [Client] keeps one session alive over up to four disguised connections,
// and replaces them as they are blocked. Its streams are ordinary [net.Conn]s
// that outlast all of that, and outages of up to five minutes:
//
//	c, err := client.New(client.Config{Invite: link, StateDir: dir})
//	...
//	web := &http.Client{Transport: &http.Transport{DialContext: c.DialContext}}
//
// A stream either ends whole, with [io.EOF], or with a [*ResetError] that says
// how much was delivered. Names are resolved by the exit, never locally.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial/uplink"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/pilot/driver"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/sys/uptime"
)

const (
	// DefaultMemoryLimit is Config.MemoryLimit when that is zero.
	DefaultMemoryLimit = 20 << 20
	// MaxStreams is how many streams may be open with the default MemoryLimit. A dial
	// beyond that fails at once. See [Client.StreamLimit].
	MaxStreams = session.MaxStreams

	minMemoryLimit = 256 << 10
)

// Config is what a Client needs. Only Invite is required.
type Config struct {
	// Invite is a larchway:// link or an account's short address, as a person would paste it.
	Invite string
	// StateDir is where the Client keeps its count of dials and what it learns
	// about relays. It is created if need be, and no two Clients can share it.
	// If it is empty, the count passes only to the next Client with the same LocalAddr, and
	// an Invite that this one had, in this process. Restarting the process can then exceed the
	// limit of six connections a minute.
	StateDir string
	// OnEvent is called for each event, in order, on a goroutine of its own. It
	// may call any method of the Client but Close. While 16,384 events wait for
	// it, later ones are dropped.
	OnEvent func(Event)
	// Control is called on each socket before it is used, as in [net.Dialer].
	// A VPN uses it to keep the tunnel's own traffic out of the tunnel. Those
	// for port 9 only ask the system for a route, and send nothing. It must not
	// call the Client.
	Control func(network, address string, c syscall.RawConn) error
	// DialResolver, if set, opens the connection for the Client's own look-ups, such as that of
	// an IPv6-only network's NAT64 prefix, in place of a dial to the system's name server.
	// A VPN needs it if that server's own queries would enter the tunnel.
	DialResolver func(ctx context.Context, network, address string) (net.Conn, error)
	// Resolvers, if set, returns the name servers for those look-ups, where the system's files do not name them, as on a phone.
	Resolvers func() []netip.AddrPort
	// LocalAddr, if valid, is the source address of every connection.
	LocalAddr netip.Addr
	// SaveData leaves a trickle, such as a chat, to one carrier with no repair, and
	// watches no other. That costs a fifth of the data. It is off by default because
	// a message then waits up to a second at heavy loss, and a frozen carrier is not
	// noticed within 3 s. Turn it on where data is dear; see journal/probing.md.
	SaveData bool
	// PlainTCP keeps relays from hiding loss from this machine's TCP. A censor that follows sequence numbers can see
	// them do that. With it, uploads, calls and requests are far slower on a lossy link with no UDP; see journal/skipping-holes.md.
	PlainTCP bool
	// NoDNSAdvice keeps the Client from asking by DNS which relays work, when it reaches none and the operator has named
	// a zone for that. The provider sees that zone's name. Without the query, a mass block takes far longer to get past.
	NoDNSAdvice bool
	// Uplinks says how to use a machine that is on several networks at once.
	Uplinks Uplinks
	// VPNs names the PPP interfaces that are VPNs, such as L2TP's, which Linux does not tell
	// from a DSL line's. While the machine prefers one of them, no other uplink is used.
	VPNs []string
	// MemoryLimit bounds, in bytes, what streams buffer beyond 16 KiB each way.
	// They use more than the default only while the link is fast and long enough to
	// need it: 256 MiB serves 500 Mbit/s at heavy loss. The default suits a phone.
	// When dozens are busy at once they get less of it, down to a quarter.
	// Each 10 KiB beyond the default also allows one more stream, up to 20,480.
	MemoryLimit int64
}

// A Client is one end of a tunnel. It is safe for concurrent use.
type Client struct {
	config Config
	pool   *budget.Pool
	store  *store // nil without a StateDir
	events eventQueue
	busy   sync.WaitGroup // dials and saves
	done   chan struct{}  // closed when the pilot has stopped

	siblings carrier.Siblings

	// mu guards all that follows, and every Conn and PacketConn. Take it with
	// lock and release it with unlock, which between them drive the pilot.
	mu          sync.Mutex
	clock       uptime.Clock
	pilot       *pilot.Pilot
	timer       *time.Timer
	driver      *driver.Driver
	uplinks     uplink.Finder
	crowd       crowd
	news        waiter          // woken by each event, and when the pilot stops
	invites     map[string]bool // all that it has been given
	links       []*link
	conns       map[*Conn]struct{} // those whose streams have not ended
	flows       map[session.FlowID]*PacketConn
	flowsOpened map[session.User]uint64
	// lingering flows are closed here, and not yet at the exit.
	lingering *share.Table[session.User, session.FlowID]

	connPlaces, flowPlaces places

	closeOnce sync.Once
}

// New returns a Client that has begun to connect. It does not wait: streams
// that are dialled meanwhile do. But a short address that is new to the StateDir is
// fetched first, which takes a few seconds, or a minute if the dials are spent.
func New(config Config) (*Client, error) { return NewContext(context.Background(), config) }

// NewContext is New, and ctx bounds the fetch of a short address. It has no effect on the Client.
func NewContext(ctx context.Context, config Config) (*Client, error) {
	invite, err := startingInvite(ctx, config)
	if err != nil {
		return nil, err
	}
	reaches := func(r fleet.Relay) bool { return r.Addr.Addr().Is4() == config.LocalAddr.Unmap().Is4() }
	if config.LocalAddr.IsValid() && !config.LocalAddr.IsUnspecified() && !slices.ContainsFunc(fleet.ByAddress(invite.Addresses()), reaches) {
		return nil, fmt.Errorf("the local address %v is of an IP version that none of the invite's relays has", config.LocalAddr)
	}
	if config.MemoryLimit == 0 {
		config.MemoryLimit = DefaultMemoryLimit
	}
	if config.MemoryLimit < minMemoryLimit {
		return nil, fmt.Errorf("the memory limit is %d bytes, but must be at least %d", config.MemoryLimit, minMemoryLimit)
	}
	c := &Client{
		config:  config,
		pool:    budget.NewPool(config.MemoryLimit),
		events:  eventQueue{deliver: config.OnEvent},
		done:    make(chan struct{}),
		uplinks: config.finder(),
		clock:   uptime.NewClock(),
		invites: map[string]bool{invite.String(): true},
		conns:   make(map[*Conn]struct{}),
		flows:   make(map[session.FlowID]*PacketConn),

		flowsOpened: make(map[session.User]uint64),
		lingering:   share.NewTable[session.User, session.FlowID]("lingering flows", maxLingering),
	}
	c.connPlaces = newPlaces("connections", c.StreamLimit())
	c.flowPlaces = newPlaces("UDP sockets", MaxPacketConns)
	if pasted, _ := fleet.ParsePasted(config.Invite); pasted.Address != nil { // it has been read before
		c.invites[pasted.String()] = true
	}
	start := pilot.Config{SaveData: config.SaveData, NoDNSAdvice: config.NoDNSAdvice, Standby: config.Uplinks != UplinksPreferred, Both: config.Uplinks == UplinksBoth, Invite: invite, Pool: c.pool, Client: release()}
	rand.Read(start.Seed[:])
	if config.StateDir != "" {
		if err := c.openStore(&start); err != nil {
			return nil, err
		}
	} else {
		start.Gate = closedGates.restore(subscriber{invite.String(), config.LocalAddr}, reader(&c.clock))
	}

	c.mu.Lock()
	now, _ := c.clock.Read()
	c.pilot = pilot.New(now, start)
	c.driver = driver.New(c.pilot, host{c})
	c.timer = time.NewTimer(time.Hour)
	c.busy.Go(c.keepTime)
	c.unlock(now)
	return c, nil
}

// Status returns a snapshot of the Client.
func (c *Client) Status() Status {
	now := c.lock()
	defer c.unlock(now)
	c.driver.Drive(now)
	status := c.pilot.Status(now, time.Now())
	status.Warning = cmp.Or(c.connPlaces.notice(now), c.flowPlaces.notice(now), status.Warning)
	return status
}

// ExitReachesIPv6 reports whether the exit can connect to IPv6 addresses. It is
// true until an exit has said.
func (c *Client) ExitReachesIPv6() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pilot.ExitReachesIPv6()
}

// Wake tells the Client that the machine has changed networks, so that it need
// not find out by silence. It notices sleep by itself.
func (c *Client) Wake() {
	now := c.lock()
	defer c.unlock(now)
	c.pilot.Wake(now)
}

// Close resets the streams that are still open, gives those already closed two
// seconds to finish, and ends the session. What had arrived can still be read.
// No event is delivered after it returns.
func (c *Client) Close() (err error) {
	c.closeOnce.Do(func() {
		now := c.lock()
		c.pilot.Stop(now)
		for conn := range c.conns {
			if !conn.closed {
				conn.interruptLocked(now)
			}
		}
		c.failFlowsLocked()
		c.unlock(now)

		<-c.done
		c.busy.Wait()
		if c.store != nil {
			err = errors.Join(c.saveGate(), c.saveMemory(), c.store.Close())
		} else {
			now := c.lock()
			for invite := range c.invites {
				closedGates.save(subscriber{invite, c.config.LocalAddr}, c.pilot.GateCount(now))
			}
			c.unlock(now)
		}
		c.events.close()
	})
	return err
}
