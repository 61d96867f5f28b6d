package desktop

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larchway.example/larchway/internal/base/statefile"
)

// A Proxy is a connection's proxy setting, in the terms of Windows.
type Proxy struct {
	Flags  uint32 `json:"flags"`
	Server string `json:"server"`
	Bypass string `json:"bypass"`
	Script string `json:"script"` // the address of a PAC file
}

// A Proxy's Flags. Its script and the search for one would both outrank its server.
const (
	useDirect = 1 << iota
	useServer
	useScript
	seekScript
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
	Servers []string `json:"servers"`
	// Former is by connection. It outlasts the loan where another program has the setting, since that may put the app's back.
	Former map[string]Proxy `json:"former"`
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
	if !slices.Contains(l.Servers, s.server) {
		l.Servers = append(l.Servers, s.server)
	}
	for connection, p := range current {
		if slices.Contains(l.Servers, p.Server) {
			p = l.without(connection, p)
		}
		l.Former[connection] = p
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

// without returns a connection's former setting, with what others have changed in p beside the app's server.
func (l loan) without(connection string, p Proxy) Proxy {
	former, known := l.Former[connection]
	if !known {
		former.Flags = useDirect
	}
	former.Flags |= p.Flags & (useScript | seekScript)
	former.Script = p.Script // the app never changes it
	if p.Script == "" {
		former.Flags &^= useScript
	}
	for host := range strings.SplitSeq(p.Bypass, ";") {
		if !slices.Contains(strings.Split(bypass+";"+former.Bypass, ";"), host) {
			former.Bypass = strings.Trim(former.Bypass+";"+host, ";")
		}
	}
	return former
}

// restore undoes take, in this run or an earlier one. What somebody else has set since then stays.
func (s systemProxy) restore() error {
	l, err := s.read()
	if err != nil {
		return err
	}
	current, err := s.system.Proxies()
	displaced, changed := map[string]Proxy{}, len(l.Servers) > 0
	for connection, p := range current {
		cameBack := p.Server == s.server && p.Bypass == bypass // from another program, and not typed by the user
		if cameBack || slices.Contains(l.Servers, p.Server) {
			err, changed = errors.Join(err, s.system.SetProxy(connection, l.without(connection, p))), true
		} else if former, known := l.Former[connection]; known && former != p {
			displaced[connection] = former
		}
	}
	switch {
	case !changed:
		return nil
	case err != nil:
		return err
	case len(displaced) > 0 && statefile.Save(s.path, fileVersion, loan{Former: displaced}) == nil:
		return s.system.SetStartOnce(false)
	}
	if err = os.Remove(s.path); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(s.system.SetStartOnce(false), err)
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
