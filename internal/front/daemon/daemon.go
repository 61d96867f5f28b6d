// Package daemon is the running client: one session, the fronts that lead into
// it, and the state folder through which other commands find it.
package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"net"
	"net/netip"
	"sync"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/dial/uplink"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/gateway"
	"larchway.example/larchway/internal/front/proxy"
	"larchway.example/larchway/internal/front/routes"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/front/sitelist"
	"larchway.example/larchway/internal/front/status"
)

// DefaultBuffer is the most that streams buffer, in MiB. They take over 20 only
// while a link is both fast and long or lossy, and its one session can use about half.
const DefaultBuffer = 256

// Config is what the flags of the client command say.
type Config struct {
	Invite string // empty for the one remembered in StateDir
	// Standing says that Invite is from a file or variable, which a restart reads again by itself.
	Standing bool
	// InviteFile is that file, if the next start will read the very same one.
	InviteFile string

	StateDir    string
	EventsFile  string // empty for none
	LocalAddr   netip.Addr
	SaveData    bool
	PlainTCP    bool
	NoDNSAdvice bool
	Uplinks     client.Uplinks
	VPNs        []string
	Buffer      uint16 // client.Config.MemoryLimit, in MiB

	Listen   string
	Password front.Password
	Forwards []Forward
	Rules    *rules.Set
	Domestic bool // the operator's list of domestic sites goes direct

	// WireGuard, if valid, is where to serve a gateway's devices.
	WireGuard netip.AddrPort

	WholeDevice   bool
	LANs          routes.LANs
	StayBlocked   bool           // leave the kill switch on after a clean stop too
	Unblock       string         // what a user types to turn the kill switch off
	DNS           netip.AddrPort // see names.Resolver
	RealAddresses bool           // likewise
	HTTP3         bool           // see device.Server

	Log *log.Logger
}

// Run serves until ctx ends, and then resets what is still open. It dials no
// relay until its ports and its device are open.
func Run(ctx context.Context, config Config) (err error) {
	invite, err := chooseInvite(config)
	if err != nil {
		return err
	}
	if err := checkLocalAddr(config.LocalAddr); err != nil {
		return err
	}
	config.Rules = cmp.Or(config.Rules, new(rules.Set))
	listeners, err := listenAll(config)
	for _, l := range listeners {
		defer l.Close()
	}
	if err != nil {
		return err
	}
	forwards := portsOf(listeners[1:])
	if err := forwards.check(config.Forwards, config.Rules); err != nil {
		return err
	}

	clientConfig := client.Config{Invite: invite, StateDir: config.StateDir, LocalAddr: config.LocalAddr, SaveData: config.SaveData, PlainTCP: config.PlainTCP, NoDNSAdvice: config.NoDNSAdvice, Uplinks: config.Uplinks, VPNs: config.VPNs, MemoryLimit: int64(config.Buffer) << 20}
	if line := (&uplink.Finder{VPNs: config.VPNs}).PPPLine(); line != "" {
		config.Log.Printf("%s is taken for a line, so other uplinks may be used too; if it is a VPN that must not be bypassed, give --vpn %[1]s", line)
	}
	var events *eventLog
	if config.EventsFile != "" {
		if events, err = openEventLog(ctx, config); err != nil {
			return err
		}
		defer events.file.Close()
		clientConfig.OnEvent = events.add
	}
	news := make(core.News, 1)
	clientConfig.OnEvent = news.After(clientConfig.OnEvent)
	crowd, sockets := &crowding{says: noRoomAtPort}, &crowding{says: noRoomAtDevice}
	routing := core.Config{
		Rules: config.Rules, DNS: config.DNS, RealAddresses: config.RealAddresses, HTTP3: config.HTTP3, Guard: forwards.guard, Log: config.Log,
		Displaced: sockets.note,
	}
	shared := core.New(routing)
	var devices *gateway.Gateway
	if config.WireGuard.IsValid() {
		if devices, err = gateway.Open(ctx, config.StateDir, config.WireGuard, routing); err != nil {
			return err
		}
		defer devices.Close()
	}
	var whole *wholeDevice
	if config.WholeDevice {
		if whole, err = captureDevice(ctx, shared, config, &clientConfig); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, whole.close(err != nil)) }()
		ctx = whole.serve(ctx) // before the fetch of a short address, whose look-up may pass through it
	}
	keeper, err := startClient(ctx, clientConfig, config.Log)
	if keeper == nil {
		return err
	}
	c := keeper.Client
	defer c.Close()
	if events != nil {
		defer events.hurry()
	}
	sites := sitelist.Follow(sitelist.Config{Client: c, StateDir: config.StateDir, Rules: config.Rules, On: config.Domestic, Log: config.Log})
	defer sites.Close()
	shared.Attach(c)
	network := shared.Network()
	address := Address{Proxy: reachable(listeners[0]), Password: config.Password, Key: front.Password(rand.Text()), Secret: rand.Text()}
	withdraw := announce(config, c.Invite(), address)
	defer withdraw()
	go keeper.FinishTrial()
	defer context.AfterFunc(ctx, withdraw)() // the port is free for others before the folder is

	ctx, cancel := context.WithCancel(ctx)
	var fronts sync.WaitGroup
	defer fronts.Wait()
	defer cancel()
	current := func() report.Status {
		st := c.Status()
		st.Warning = cmp.Or(crowd.warning(), st.Warning, sockets.warning())
		if whole != nil {
			st.Warning = cmp.Or(whole.Guard.Warning(), st.Warning)
		}
		return st
	}
	page := status.NewServer(current, config.Password, address.Key)
	page.ShowDomestic(sites)
	room := front.Listener{Most: front.ConnsPerStream * c.StreamLimit(), Crowded: crowd.note}
	var ends outcomes
	local := address.serveProofs(ends.serve(takeInvites(keeper, config, page, address.Key), config.Password))
	fronts.Go(func() { room.Serve(ctx, listeners[0], ends.track(proxy.Handler(network, config.Password, local))) })
	if devices != nil {
		fronts.Go(func() { devices.Serve(ctx, c) })
	} else {
		config.Log.Printf("SOCKS5 and HTTP proxy on %v; status at http://%s/", listeners[0].Addr(), reachable(listeners[0]))
	}
	for i, f := range config.Forwards {
		fronts.Go(func() { room.Serve(ctx, listeners[1+i], front.Forward(shared.Router(), f.To)) })
		config.Log.Printf("forwarding %v", listeners[1+i].Addr())
	}
	fronts.Go(func() { watch(ctx, current, news, page, config.Log) })
	if whole != nil {
		config.Log.Printf("the whole device goes through %s; if this client is killed, the machine stays offline until %q", routes.Device, config.Unblock)
		_ = whole.served() // which close reports
	}
	<-ctx.Done()
	return nil
}

// listenAll opens the proxy port and then each forward's. On error it returns
// those that it had opened.
func listenAll(config Config) ([]*net.TCPListener, error) {
	refusal := "anyone who can reach it could use your account; set a password with --password-file or " + PasswordVariable
	if config.Password != "" {
		refusal = ""
	}
	l, err := listen(config.Listen, refusal)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	listeners := []*net.TCPListener{l}
	for _, f := range config.Forwards {
		if l, err = listen(f.Listen, "a forwarded port cannot ask for a password"); err != nil {
			return listeners, fmt.Errorf("--forward: %w", err)
		}
		listeners = append(listeners, l)
	}
	return listeners, nil
}
