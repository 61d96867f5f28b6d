package setup

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/kit"
)

// Recognise finds the server's record in the kit dir, or begins one. It knows a server by the keys that it holds, and else by its address.
func (s *Server) Recognise(a *authority.Authority, dir string) error {
	if err := s.Recover(a, dir); err != nil {
		return err
	}
	if s.HasAccounts() && !s.facts.has("accounts", kit.NetworkID(a)) {
		return errors.New("the server has the accounts service of another network. Give that network's folder with --net, or stop it and empty /etc/larchway")
	}
	s.keepChoice(a)

	b, _ := openBook(a, dir) // a damaged file is replaced
	keyID := s.idOfItsKey(dir)
	holdsKey := func(r *Record) bool { return r.isCalled(keyID) }
	holdsNodes := func(r *Record) bool {
		return slices.ContainsFunc(r.nodes(a), func(n *authority.Node) bool { return s.hasFileOf(a, n) })
	}
	isHere := func(r *Record) bool { return r.Addr == s.Addr }
	s.record = cmp.Or(b.find(holdsKey), b.find(holdsNodes), b.find(isHere))
	if s.record == nil {
		s.record = &Record{ID: cmp.Or(keyID, b.newID(idAt(s.Addr))), inferred: true}
	}
	for _, r := range b {
		if r.inferred && (holdsNodes(r) || isHere(r)) {
			s.record.addAliases(append(r.Aliases, r.ID)...)
			s.record.claim(r.Nodes...)
		}
	}
	if keyID != "" {
		s.record.addAliases(keyID)
	}
	if err := s.checkNotSeized(a); err != nil {
		return err
	}
	return s.observeService(a)
}

// newID returns wanted, unless a server that once had the same address is called that.
func (b book) newID(wanted string) string {
	for b.find(func(r *Record) bool { return r.isCalled(wanted) }) != nil {
		wanted = fmt.Sprintf("server-%08x", rand.Uint32())
	}
	return wanted
}

// idOfItsKey returns the ID under which the kit dir has the server's delegated key, or "".
func (s *Server) idOfItsKey(dir string) string {
	files, _ := os.ReadDir(dir) // a new network has none
	for _, f := range files {
		id, isKey := strings.CutSuffix(f.Name(), ".key")
		if !isKey || !idPattern.MatchString(id) {
			continue
		}
		if key, err := os.ReadFile(filepath.Join(dir, f.Name())); err == nil && s.facts.has("accounts-key", fmt.Sprintf("%x", sha256.Sum256(key))) {
			return id
		}
	}
	return ""
}

// hasFileOf reports whether the server has a node's file. A retired node's name may have gone to another.
func (s *Server) hasFileOf(a *authority.Authority, n *authority.Node) bool {
	if !s.facts.has("node", n.Name) || !s.facts.has("network", kit.NetworkID(a)) {
		return false
	}
	successor, err := a.Node(n.Name)
	return err != nil || successor.ID == n.ID
}

// checkNotSeized keeps new keys from a machine that is in other hands.
func (s *Server) checkNotSeized(a *authority.Authority) error {
	for _, n := range s.record.seizedNodes(a) {
		if s.hasFileOf(a, n) {
			return fmt.Errorf("%s was seized, and this server still has its file, so it gets no new keys. Reinstall the server. "+
				"If only that file was stolen, stop the node, delete /etc/larchway/%[1]s.toml, and run this again", n.Name)
		}
		for _, other := range s.record.nodes(a) {
			if isInService(other) && !s.hasFileOf(a, other) {
				return fmt.Errorf(`%s was on this server when %s was seized, so its keys cannot be used again. End it with "larchway node retire --seized", and run this again`, other.Name, n.Name)
			}
		}
		s.record.Cleared = append(s.record.Cleared, n.ID)
	}
	return nil
}

// saveRecord is called once the run is known to be possible, and before it changes the server.
func (s *Server) saveRecord(a *authority.Authority, dir string) (err error) {
	s.record.Addr, s.record.Login = s.Addr, savedLogin{Destination: s.Target.Destination}
	if s.Target.Identity != "" {
		s.record.Login.Identity, err = filepath.Abs(s.Target.Identity)
		if err != nil {
			return err
		}
	}
	b, _ := openBook(a, dir) // as in Recognise
	return b.saveWith(s.record, a, dir)
}
