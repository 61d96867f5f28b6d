package desktop

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"larchway.example/larchway/internal/base/statefile"
)

// A Proxy is a connection's proxy setting, in the terms of Windows.
type Proxy struct {
	Flags  uint32 `json:"flags"`
	Server string `json:"server"`
	Bypass string `json:"bypass"`
	Script string `json:"script"` // the address of a PAC file
}

// A Proxy's Flags. Two more turn on its script and the search for one, which would both outrank its server.
const (
	useDirect = 1 << iota
	useServer
)

// bypass has no pattern such as the usual "127.*", which would also match the name 127.censor.example.
// Nor has it "<local>", which stands for any host with no dot, and so in some programs for every IPv6 address.
const bypass = "localhost;127.0.0.1;[::1]"

// systemProxy borrows the system's proxy setting. What was there is on the disk before
// anything is changed, and stays there until all is back, so a crash at any point loses nothing.
type systemProxy struct {
	system System
	path   string
	server string // the app's address
}

// A loan is what formerFile holds.
type loan struct {
	// Servers are the addresses that the app has set. It may have another after a crash.
	Servers []string         `json:"servers"`
	Former  map[string]Proxy `json:"former"` // by connection
}

func newSystemProxy(dir string, system System, port int) systemProxy {
	return systemProxy{system, filepath.Join(dir, formerFile), fmt.Sprintf("127.0.0.1:%d", port)}
}

// read returns the loan, which has no Servers if nothing is borrowed.
func (s systemProxy) read() (loan, error) {
	l := loan{Former: map[string]Proxy{}}
	switch err := statefile.Load(s.path, fileVersion, &l); {
	case errors.Is(err, statefile.ErrDamaged):
		l.Servers = []string{s.server} // what was there is lost, but a dead proxy must not stay
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return l, err
	}
	return l, nil
}

// take makes every connection use the app.
func (s systemProxy) take() error {
	l, err := s.read()
	if err != nil {
		return err
	}
	current, err := s.system.Proxies()
	if err != nil {
		return err
	}
	for connection, p := range current {
		if !slices.Contains(l.Servers, p.Server) {
			l.Former[connection] = p
		}
	}
	if !slices.Contains(l.Servers, s.server) {
		l.Servers = append(l.Servers, s.server)
	}
	if err := statefile.Save(s.path, fileVersion, l); err != nil {
		return err
	}
	// After a loss of power, browsers would be offline until somebody thought of starting the app.
	err = s.system.SetStartOnce(true)
	for connection, p := range current {
		err = errors.Join(err, s.system.SetProxy(connection, Proxy{useDirect | useServer, s.server, bypass, p.Script}))
	}
	return err
}

// restore undoes take, in this run or an earlier one. A server that somebody else has set since then stays.
func (s systemProxy) restore() error {
	l, err := s.read()
	if err != nil || len(l.Servers) == 0 {
		return err
	}
	current, err := s.system.Proxies()
	for connection, p := range current {
		if slices.Contains(l.Servers, p.Server) {
			former, known := l.Former[connection]
			if !known {
				former = Proxy{Flags: useDirect, Script: p.Script}
			}
			err = errors.Join(err, s.system.SetProxy(connection, former))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(s.system.SetStartOnce(false), os.Remove(s.path))
}

// held reports whether every connection uses the app.
func (s systemProxy) held() bool {
	current, err := s.system.Proxies()
	for _, p := range current {
		if p.Server != s.server || p.Flags&^useDirect != useServer {
			return false
		}
	}
	return err == nil
}
