package tun

import (
	"context"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/system"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/rules"
)

// Rules send chosen destinations outside the tunnel, or nowhere. The zero value tunnels
// everything. Its Add takes patterns, its Read a rules file and its ReadList a published
// list, as docs/use/rules.md describes them. Its field Default is for what no rule matches.
type Rules = rules.Set

// What a rule can do.
const (
	Tunnel = rules.Tunnel
	Direct = rules.Direct
	Block  = rules.Block
)

// A Device is a client together with the system's TUN device.
type Device struct {
	// Client has the status and takes new links. Its own dials ignore the rules.
	*client.Client
	core *core.Core
}

// Start opens the system's device, and then a client whose sockets avoid it. The rules
// may be nil. The system's secret is held until ctx ends. Call Serve next, and Close last.
func Start(ctx context.Context, sys system.System, account client.Config, rules *Rules, config Config) (*Device, error) {
	shared := newCore(config, rules)
	if err := shared.OpenDevice(ctx, sys, &account); err != nil {
		return nil, err
	}
	c, err := client.New(account)
	if err != nil {
		shared.Close()
		return nil, err
	}
	shared.Attach(c)
	return &Device{c, shared}, nil
}

// Serve carries the device's traffic. It returns nil once ctx has ended, or an error
// if the device fails. Either way it resets the applications' connections.
func (d *Device) Serve(ctx context.Context) error { return d.core.Serve(ctx) }

// Close closes the client and the device. Serve must have returned.
func (d *Device) Close() error {
	defer d.core.Close()
	return d.Client.Close()
}

// TuneRuntime fits Go's garbage collector and scheduler to a process that is only a client.
// On Linux it keeps changing GOMAXPROCS, and takes the timer ITIMER_VIRTUAL and its signal for that.
func TuneRuntime() { core.TuneRuntime() }
