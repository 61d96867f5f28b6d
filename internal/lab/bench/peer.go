package bench

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed"
)

// A peer says how to run another tunnel. Its commands and files may name
// settings. README.md describes the file that it is read from.
type peer struct {
	Name       string            `toml:"name"`
	Server     []string          `toml:"server"`
	Client     []string          `toml:"client"`
	Files      map[string]string `toml:"files"`
	Forward    bool              `toml:"forward"`     // the client forwards a port, and is no SOCKS5 proxy
	EveryRelay bool              `toml:"every_relay"` // a server runs at every site, not only the first
}

func (p *peer) validate() error {
	if p.Name == "" || len(p.Server) == 0 || len(p.Client) == 0 {
		return errors.New("a tunnel needs a name, a server command and a client command")
	}
	texts := slices.Concat(p.Server, p.Client)
	for name, text := range p.Files {
		if !validName.MatchString(name) {
			return fmt.Errorf("%q is not a plain file name", name)
		}
		texts = append(texts, text)
	}
	for _, text := range texts {
		if _, err := (settings{Servers: make([]netip.AddrPort, 1)}).expand(text); err != nil {
			return err
		}
	}
	return nil
}

// A peerRun is a peer on one network.
type peerRun struct {
	*peer
	rig      *rig
	scenario Scenario
	settings settings
	pems     map[string][]byte
}

func (p *peer) setUp(ctx context.Context, c testbed.NetworkConfig, s Scenario) (*rig, error) {
	n, err := testbed.NewNetwork(c)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	run := &peerRun{peer: p, scenario: s}
	run.rig = &rig{Network: n, prepare: run.prepare, close: func() error { stop(); return n.Close() }}
	if err := run.startServers(ctx, c.Policy.LinkOf(c.Seed, c.Subscriber(1)), s); err != nil {
		return nil, errors.Join(err, run.rig.close())
	}
	return run.rig, nil
}

// startServers starts the peer's servers, and listeners that last as long as ctx.
func (r *peerRun) startServers(ctx context.Context, link middlebox.Link, s Scenario) (err error) {
	var id [16]byte
	rand.Read(id[:])
	r.settings = settings{
		Listen: netip.MustParseAddrPort("127.0.0.1:1080"), Target: r.rig.Origin.Addr(),
		Secret: fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), ServerName: cmp.Or(s.serverName, "bench.test"),
	}
	r.settings.describe(link, s)
	r.pems, err = selfSigned(r.settings.ServerName)
	if err != nil {
		return err
	}
	host := r.rig.OriginHost
	listen := func(port uint16) (net.Listener, error) {
		l, err := host.Listen("tcp", host.Endpoint(port).String())
		if err == nil {
			context.AfterFunc(ctx, func() { l.Close() })
		}
		return l, err
	}
	probe, err := listen(80)
	if err != nil {
		return err
	}
	r.settings.ProbeURL = "http://" + probe.Addr().String() + "/"
	go func() {
		_ = http.Serve(probe, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	}()
	if r.Forward && s.mix.Calls+s.mix.ThinCalls > 0 {
		bridge, err := listen(8001)
		if err != nil {
			return err
		}
		go serveBridge(ctx, bridge, host.Dial, r.settings.Target)
		r.settings.Target = bridge.Addr().String()
	}

	sites := r.rig.Sites
	if !r.EveryRelay {
		sites = sites[:1]
	}
	for _, site := range sites {
		r.settings.Servers = append(r.settings.Servers, site.Public)
	}
	var servers []*testbed.Process
	for _, site := range sites {
		told := r.settings
		told.Server = site.Listen
		server, err := r.spawn(site.Host, r.Server, told)
		if err != nil {
			return err
		}
		servers = append(servers, server)
	}
	for i, server := range servers {
		if err := awaitPort(ctx, server, sites[i].Listen.Port()); err != nil {
			return err
		}
	}
	return nil
}

// spawn runs a command in a new folder that holds the peer's files.
func (r *peerRun) spawn(h *testbed.Host, command []string, s settings) (*testbed.Process, error) {
	dir := filepath.Join(r.rig.Dir, h.Name)
	err := os.Mkdir(dir, 0o700)
	for name, data := range r.pems {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	for name, text := range r.Files {
		text, expandErr := s.expand(text)
		err = errors.Join(err, expandErr, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	cmd := h.Command(command[0])
	cmd.Dir = dir
	for _, arg := range command[1:] {
		arg, expandErr := s.expand(arg)
		cmd.Args, err = append(cmd.Args, arg), errors.Join(err, expandErr)
	}
	if err != nil {
		return nil, err
	}
	p, err := h.Spawn(h.Name, cmd)
	if err == nil {
		r.rig.ends = append(r.rig.ends, p)
	}
	return p, err
}

func (r *peerRun) prepare(context.Context) (starter, error) {
	h, err := r.rig.AddSubscriber()
	return func(ctx context.Context) (*client, error) { return r.launch(ctx, h) }, err
}

func (r *peerRun) launch(ctx context.Context, h *testbed.Host) (*client, error) {
	launched := time.Now()
	told := r.settings
	told.Server = told.Servers[0]
	told.describe(r.rig.Box.Link(h.Addr), r.scenario)
	p, err := r.spawn(h, r.Client, told)
	if err != nil {
		return nil, err
	}
	dial := load.SOCKS5(r.settings.Listen.String(), h.Dial)
	if r.Forward {
		dial = forwarded(r.settings.Listen.String(), h.Dial)
	}
	user := &load.User{
		Dial: dial, Origin: r.rig.Origin.Addr(), Stats: new(load.Stats),
		Name: h.Name, History: r.rig.History, Redial: 3 * time.Second,
	}
	return &client{user, launched, p.Kill}, awaitPort(ctx, p, r.settings.Listen.Port())
}

// selfSigned returns cert.pem and key.pem for a name.
func selfSigned(name string) (map[string][]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	self := &x509.Certificate{DNSNames: []string{name}, NotBefore: now.Add(-time.Hour), NotAfter: now.AddDate(0, 1, 0)}
	cert, certErr := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return map[string][]byte{
		"cert.pem": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		"key.pem":  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}),
	}, errors.Join(certErr, keyErr)
}
