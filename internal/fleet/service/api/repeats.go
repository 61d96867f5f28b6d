package api

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
)

// A request that has a key is noted in its account's row, under the same signature as its change. So the
// note is wherever the change is, even in a database that was filled again from the exits.

const (
	keyHeader = "Idempotency-Key"
	// A key is remembered for keyLife at least. An account takes maxKeys of one kind in that time.
	keyLife = 24 * time.Hour
	maxKeys = 256
)

// Each kind of change has its notes in a field of its own. A change that was never confirmed can be lost with the database, and come back
// later from the one exit that had it. Its note must then come back too, unless a later change has replaced both.
const (
	otherChanges = entry.Requests + iota
	addedTime
	addedData
	resets
	newLinks
)

var errKeyReused = errors.New("this " + keyHeader + " was used for another request")

type pastRequest struct {
	Key    [8]byte // a hash of the admin and the key
	Digest [4]byte // of the request
	At     uint32  // Unix seconds
}

// The later of two cells holds, so only a service.Work that is Alone may write those fields. Any other puts its note in
// a field that is made of the key, and so two halves of the exits forget none of each other's. That takes room for good, which the few slots bound.
const firstSlot, slotBits entry.Field = 1 << 14, 8

func slotOf(kind entry.Field, key [8]byte) entry.Field {
	return firstSlot + (kind-otherChanges)<<slotBits + entry.Field(key[0])
}

func pastRequests(r *authority.Registrar, u authority.User, f entry.Field) []pastRequest {
	return decodeRequests(r.Attachment(u, f))
}

func encodeRequests(past []pastRequest) []byte {
	stored, _ := binary.Append(nil, binary.BigEndian, past) // their size is fixed
	return stored
}

func decodeRequests(stored []byte) []pastRequest {
	past := make([]pastRequest, len(stored)/binary.Size(pastRequest{}))
	_, _ = binary.Decode(stored, binary.BigEndian, past) // there are enough bytes
	return past
}

// An action is given the accounts that have had the call's username, and returns the one that it has changed or made.
type action func(*authority.Registrar, []authority.User) (authority.User, error)

// once returns an action that runs act unless the call is a repeat.
func (c *call) once(kind entry.Field, act action) action {
	key := c.Header.Get(keyHeader)
	if key == "" {
		return act
	}
	next := c.asPast(key)
	return func(r *authority.Registrar, holders []authority.User) (authority.User, error) {
		return next.guard(kind, c.alone, act)(r, holders)
	}
}

func (c *call) asPast(key string) pastRequest {
	hash, digest := sha256.Sum256([]byte(c.admin+"\x00"+key)), sha256.Sum256(append([]byte(c.Pattern+"\x00"), c.body...))
	return pastRequest{[8]byte(hash[:]), [4]byte(digest[:]), uint32(time.Now().Unix())}
}

func (next pastRequest) age() time.Duration { return time.Since(time.Unix(int64(next.At), 0)) }

func (next pastRequest) noteAfter(past []pastRequest, r *authority.Registrar, u authority.User, kind entry.Field) error {
	return r.Attach(u.ID, kind, encodeRequests(append(past, next)))
}

func (next pastRequest) guard(kind entry.Field, alone bool, act action) action {
	return func(r *authority.Registrar, holders []authority.User) (authority.User, error) {
		own, other := kind, slotOf(kind, next.Key)
		if !alone {
			own, other = other, own
		}
		recent := map[fleet.AccountID][]pastRequest{}
		for _, u := range slices.Backward(holders) {
			noted := pastRequests(r, u, own)
			past := slices.Concat(noted, pastRequests(r, u, other))
			if i := slices.IndexFunc(past, func(p pastRequest) bool { return p.Key == next.Key }); i >= 0 && past[i].Digest != next.Digest {
				return u, errKeyReused
			} else if i >= 0 {
				return u, nil
			}
			recent[u.ID] = slices.DeleteFunc(noted, func(p pastRequest) bool { return p.age() > keyLife })
			if len(recent[u.ID]) >= maxKeys && !u.Revoked {
				return u, refusal{http.StatusTooManyRequests, fmt.Sprintf("one account takes %d such requests with an %s in a day", maxKeys, keyHeader)}
			}
		}
		u, err := act(r, holders)
		if err != nil {
			return u, err
		}
		return u, next.noteAfter(recent[u.ID], r, u, own)
	}
}
