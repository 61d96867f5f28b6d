package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
)

// details are kept for the API's callers, and no exit can read them. They are one cell when the account is issued.
// Each later change has a cell for its own fact, so that writers which do not hear of each other undo nothing else.
type details struct {
	Note string `json:"n,omitempty"`
	// Limit is the quota as it was given, unless that is in whole megabytes, as exits count it.
	Limit      uint64 `json:"l,omitempty"`
	Hold       hold   `json:"h,omitzero"`
	IssuedHere bool   `json:"s,omitempty"`
	// AnyCase says that its name was free in every spelling when it was issued.
	AnyCase bool `json:"f,omitempty"`
	// AnyLatinCase is release 0.5's AnyCase, which holds only for the letters that it compared.
	AnyLatinCase bool   `json:"c,omitempty"`
	Owner        string `json:"o,omitempty"` // an admin's name
	// Protocols is an encoded choice.
	Protocols string `json:"p,omitempty"`
}

// firstDetails returns those in the one cell, without a hold or a limit that has been dropped.
func firstDetails(r *authority.Registrar, u authority.User) (d details) {
	decodeAny(r.Attachment(u, entry.Details), &d)
	if d.Hold.Seconds > 0 && bytes.Equal(r.Attachment(u, entry.LiftedHold), d.Hold.text()) {
		d.Hold = hold{}
	}
	if d.Limit > 0 && string(r.Attachment(u, entry.ReplacedLimit)) == fmt.Sprint(d.Limit) {
		d.Limit = 0
	}
	return d
}

// decodeAny leaves a value as it is if there is no text.
func decodeAny(text []byte, into any) {
	if text != nil {
		_ = json.Unmarshal(text, into) // this package has written it
	}
}

func detailsOf(r *authority.Registrar, u authority.User) details {
	d := firstDetails(r, u)
	decodeAny(r.Attachment(u, entry.Note), &d.Note)
	decodeAny(r.Attachment(u, entry.Owner), &d.Owner)
	decodeAny(r.Attachment(u, entry.Protocols), &d.Protocols)
	decodeAny(r.AttachmentOfSetting(u, entry.Quota, entry.ExactQuota), &d.Limit)
	switch later := r.AttachmentOfSetting(u, entry.Expires, entry.Hold); {
	case !u.Expires.IsZero():
		d.Hold = hold{}
	case later != nil:
		d.Hold = hold{}
		decodeAny(later, &d.Hold)
	case d.Hold.Seconds > 0:
		d.Hold.Unmarked = true
	}
	return d
}

// DropHold follows any setting of an account's expiry.
func DropHold(r *authority.Registrar, u authority.User) error {
	if h := firstDetails(r, u).Hold; h.Seconds > 0 {
		return r.Attach(u.ID, entry.LiftedHold, h.text())
	}
	return nil
}

// DropLimit follows any setting of an account's quota, which may be the same in megabytes as one that was given in bytes.
func DropLimit(r *authority.Registrar, u authority.User) error {
	if limit := firstDetails(r, u).Limit; limit > 0 {
		return r.Attach(u.ID, entry.ReplacedLimit, fmt.Append(nil, limit))
	}
	return nil
}

// exactLimit is as a details' Limit.
func (c *change) exactLimit() uint64 {
	if c.DataLimit == nil || *c.DataLimit%1e6 == 0 {
		return 0
	}
	return uint64(*c.DataLimit)
}

// storeFirstDetails is for a new account.
func (c *change) storeFirstDetails(r *authority.Registrar, u authority.User) error {
	d := details{Limit: c.exactLimit(), Hold: c.editedHold(hold{}), IssuedHere: true, AnyCase: true, Owner: c.owner, Protocols: c.protocols}
	setFrom(&d.Note, c.Note)
	text, _ := json.Marshal(d) // it has no field that could fail
	return r.Attach(u.ID, entry.Details, text)
}

// storeDetails follows the change of an account's terms, with the hold that goes with any new expiry.
func (c *change) storeDetails(r *authority.Registrar, u authority.User, h hold) error {
	errs := []error{storeFact(r, u, entry.Note, c.Note)}
	if c.protocols != "" {
		errs = append(errs, storeFact(r, u, entry.Protocols, &c.protocols))
	}
	if c.Expire != nil {
		errs = append(errs, DropHold(r, u))
	}
	if h.Seconds > 0 {
		errs = append(errs, r.AttachToSetting(u.ID, entry.Expires, entry.Hold, h.text()))
	}
	if c.DataLimit != nil {
		errs = append(errs, DropLimit(r, u))
	}
	if limit := c.exactLimit(); limit > 0 {
		errs = append(errs, r.AttachToSetting(u.ID, entry.Quota, entry.ExactQuota, fmt.Append(nil, limit)))
	}
	return errors.Join(errs...)
}

// storeFact writes even the value that the account has, since another writer may have given it another. Nil leaves it.
func storeFact(r *authority.Registrar, u authority.User, f entry.Field, value *string) error {
	if value == nil {
		return nil
	}
	text, _ := json.Marshal(*value) // no string fails
	return r.Attach(u.ID, f, text)
}
