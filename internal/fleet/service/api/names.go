package api

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/service"
)

// Marzban takes "Ada" and "ada" for one name, and so the service gives out only one of them.
// Commands can give out both, as earlier releases did. Each is then reached by its own spelling.

var errAmbiguous = refusal{http.StatusConflict, "several accounts have this name in other capitals; spell it as the list does"}

// holdersOf returns the accounts that have had a name, in the spelling that the caller means. Before them
// come the deleted accounts of its other spellings, since the request may be a repeat of one of theirs.
func holdersOf(r *authority.Registrar, name string) ([]authority.User, error) {
	spellings, err := r.Spellings(name)
	if err != nil {
		return nil, errors.Join(service.ErrUnavailable, err)
	}
	_, err = holder(spellings.Exact)
	exactIsHeld := err == nil
	var deleted, meant []authority.User
	for _, holders := range spellings.Others {
		u, err := holder(holders)
		// If this spelling's own account is gone, a repeat of its deletion must not reach a twin.
		mayBeTwin := err == nil && len(spellings.Exact) > 0 && !wasFreeAs(detailsOf(r, u), u.Name, spellings.Exact[0].Name)
		switch {
		case err != nil || exactIsHeld || mayBeTwin:
			deleted = append(deleted, revokedOf(holders)...)
		case meant != nil:
			return nil, errAmbiguous
		default:
			meant = holders
		}
	}
	if meant == nil {
		return slices.Concat(deleted, spellings.Exact), nil
	}
	return slices.Concat(deleted, revokedOf(spellings.Exact), meant), nil
}

// wasFreeAs reports whether an account with some details was issued while another spelling of its name was free.
// Release 0.5 compared only the letters A to Z, and in a Turkish database not even I.
func wasFreeAs(d details, name, other string) bool {
	lower := func(r rune) rune {
		if r > unicode.MaxASCII || r == 'I' {
			return r
		}
		return unicode.ToLower(r)
	}
	return d.AnyCase || d.AnyLatinCase && strings.Map(lower, name) == strings.Map(lower, other)
}

func revokedOf(users []authority.User) []authority.User {
	return slices.DeleteFunc(slices.Clone(users), func(u authority.User) bool { return !u.Revoked })
}

// checkFree fails if an account has a name in any spelling.
func checkFree(r *authority.Registrar, name string) error {
	spellings, err := r.Spellings(name)
	if err != nil {
		return errors.Join(service.ErrUnavailable, err)
	}
	for _, holders := range append(spellings.Others, spellings.Exact) {
		if _, err := holder(holders); err == nil {
			return errExists
		}
	}
	return nil
}

// holder returns the account that has a name now.
func holder(holders []authority.User) (authority.User, error) {
	for _, u := range slices.Backward(holders) {
		if authority.StillHolds(u, holders) {
			return u, nil
		}
	}
	return authority.User{}, errNotFound
}

func find(r *authority.Registrar, name string) (authority.User, error) {
	holders, err := holdersOf(r, name)
	if err != nil {
		return authority.User{}, err
	}
	return holder(holders)
}
