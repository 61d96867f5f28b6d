package api

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/service"
)

// A purge takes many jobs, and may revoke nobody. One that has a key marks each account that it revokes with that, and its
// last job notes the key in a table of its own. A repeat goes on with a purge that has no such note, and otherwise only names the marked accounts.

const (
	// removedAtOnce keeps a job short, since other changes wait for it.
	removedAtOnce = 500
	// purgeRows bounds the room that the notes take.
	purgeRows = 4096
)

var errMayBeRenewed = fmt.Errorf("%w: only half of the exits answer, so an account may have been renewed at the others", service.ErrUnavailable)

type purge struct {
	request *pastRequest // nil if it has no key
	names   []string     // of the accounts that this try has revoked
	done    bool         // this try, or another, has noted its end
}

func (s *server) removeExpired(c *call) (any, error) {
	var p purge
	if key := c.Header.Get(keyHeader); key != "" {
		c.body = []byte(c.URL.RawQuery) // which tells this request from another under the same key
		p.request = new(c.asPast(key))
	}
	matches, err := s.findExpired(c)
	for err == nil && !p.done {
		some := matches[:min(len(matches), removedAtOnce)]
		matches = matches[len(some):]
		_, err = s.do(c.Context(), func(w *service.Work) error { return p.revoke(w.Registrar, some, len(matches) == 0) })
	}
	if err != nil {
		return nil, err
	}
	names := p.names
	if p.request != nil {
		names, err = s.purgedBy(c, *p.request)
	}
	if err == nil && len(names) == 0 {
		return nil, errNoneExpired
	}
	return names, err
}

// revoke spares an account whose terms have changed since it was found, as by a renewal.
func (p *purge) revoke(r *authority.Registrar, some []match, isLast bool) error {
	recent, err := p.recall(r)
	if err != nil || p.done {
		return err
	}
	if len(some) > 0 && !r.Level {
		return errMayBeRenewed
	}
	for _, found := range some {
		u, err := r.User(found.id)
		if err == nil && !u.Revoked && u.Account == found.terms.account {
			p.names = append(p.names, u.Name)
			err = p.revokeOne(r, u)
		}
		if err != nil {
			return err
		}
	}
	p.done = isLast
	if !isLast || p.request == nil {
		return nil
	}
	return r.SetPurgeNotes(p.row(), encodeRequests(append(recent, *p.request)))
}

func (p *purge) revokeOne(r *authority.Registrar, u authority.User) error {
	_, err := r.Revoke(u.ID)
	if err != nil || p.request == nil {
		return err
	}
	return r.Attach(u.ID, entry.PurgedBy, encodeRequests([]pastRequest{*p.request}))
}

func (p *purge) row() uint64 { return binary.BigEndian.Uint64(p.request.Key[:]) % purgeRows }

// recall finds out whether the purge is done, and returns the other notes that its row must keep.
func (p *purge) recall(r *authority.Registrar) (recent []pastRequest, _ error) {
	if p.request == nil {
		return nil, nil
	}
	notes, err := r.PurgeNotes(p.row())
	recent = slices.DeleteFunc(decodeRequests(notes), func(past pastRequest) bool { return past.age() > keyLife })
	for _, past := range recent {
		if past.Key == p.request.Key && past.Digest != p.request.Digest {
			return nil, errKeyReused
		}
		p.done = p.done || past.Key == p.request.Key
	}
	return recent, err
}

// purgedBy returns the names of the accounts that any try of a request has revoked, oldest first.
func (s *server) purgedBy(c *call, request pastRequest) (names []string, _ error) {
	isOwn := func(mark pastRequest) bool { return mark.Key == request.Key && mark.age() <= keyLife }
	var users []authority.User
	err := s.eachUser(c.Context(), nil, func(u authority.User) error {
		if u.Revoked && slices.ContainsFunc(pastRequests(s.service.Registrar(), u, entry.PurgedBy), isOwn) {
			users = append(users, u)
		}
		return nil
	})
	if err != nil {
		return nil, errors.Join(service.ErrUnavailable, err)
	}
	slices.SortFunc(users, func(a, b authority.User) int {
		return cmp.Or(a.Created().Compare(b.Created()), cmp.Compare(a.ID, b.ID))
	})
	for _, u := range users {
		names = append(names, u.Name)
	}
	return names, nil
}
