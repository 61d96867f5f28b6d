package api

import (
	"cmp"
	"errors"
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/service"
)

// issuedHere reports whether the service issued an account, and no command.
func issuedHere(r *authority.Registrar, u authority.User) bool { return detailsOf(r, u).IssuedHere }

func (s *server) create(c *call) (any, error) {
	var in change
	if err := c.decode(&in); err != nil {
		return nil, err
	} else if err := in.check(); err != nil {
		return nil, err
	} else if in.AutoDeleteDays != nil && *in.AutoDeleteDays >= 0 {
		return nil, errors.New("auto_delete_in_days is not offered; use DELETE /api/users/expired")
	}
	in.owner, c.isChange = c.admin, true
	yielded := false
	out, err := s.answer(c, func(w *service.Work) (u authority.User, _ error) {
		if !w.Alone { // a repeat too, since its first try may not have been confirmed
			return u, service.ErrNotAlone
		}
		holders, err := holdersOf(w.Registrar, in.Username)
		if errors.Is(err, errAmbiguous) {
			return u, errExists
		}
		if err == nil {
			u, err = c.once(otherChanges, in.enrol)(w.Registrar, holders)
		}
		if err != nil {
			return u, err
		}
		isRepeat := slices.ContainsFunc(holders, func(h authority.User) bool { return h.ID == u.ID })
		c.needsNoUse = !isRepeat
		yield := func(w *service.Work) (err error) {
			yielded, err = yieldName(w.Registrar, u, isRepeat)
			return err
		}
		if isRepeat && !u.Revoked {
			if err := yield(w); err != nil {
				return u, err
			}
		}
		if !yielded && !u.Revoked {
			w.IfRaced(yield)
		}
		return w.User(u.ID)
	})
	if err == nil && yielded {
		return nil, errExists
	}
	return out, err
}

// enrol is the action of issuing an account.
func (c *change) enrol(r *authority.Registrar, _ []authority.User) (u authority.User, _ error) {
	if err := checkFree(r, c.Username); err != nil {
		return u, err
	}
	terms := fleet.Account{QuotaIsTotal: true}
	c.edit(&terms)
	u, err := r.Enrol(c.Username, terms)
	if err != nil {
		return u, err
	}
	c.chooseFirst(u)
	return u, c.storeFirstDetails(r, u)
}

// yieldName withdraws an account that is not yet confirmed, if another writer has given out its name at the same moment.
// A repeat's first try may have been confirmed, unless another writer has since found the name free and nobody has changed the account.
func yieldName(r *authority.Registrar, u authority.User, isRepeat bool) (yielded bool, _ error) {
	holders, err := r.Holders(u.Name)
	prevails := func(h authority.User) bool {
		return h.ID != u.ID && authority.StillHolds(h, holders) && (!isRepeat || h.NameWasFree() && u.UntouchedSinceBefore(h))
	}
	if !slices.ContainsFunc(holders, prevails) {
		return false, err
	}
	_, err = r.Withdraw(u.ID)
	return true, cmp.Or(err, r.Attach(u.ID, otherChanges, nil)) // so that a repeat is refused too
}
