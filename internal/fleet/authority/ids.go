package authority

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// No node holds an account's name. So that a restored folder can still tell the name of an
// id that the exits have seen, an id has a tag, which is a keyed hash of the name:
//
//	salt (27 bits) | tag (32), masked by a keyed hash of the salt | more of the tag (5)
//
// The mask keeps a name's next account from being linked to its last. The bits
// that it leaves say which part of the exits' tables of use to fetch.
const tagBits, clearBits = 37, 5

// An idKey makes and reads accounts' ids.
type idKey [32]byte

func (a *Authority) idKey() idKey { return fleet.DeriveKey(a.seed, "account ids") }

func (k idKey) hash(domain byte, text []byte) uint64 {
	sum := sha256.Sum256(slices.Concat(k[:], []byte{domain}, text))
	return binary.BigEndian.Uint64(sum[:]) % (1 << tagBits)
}

func (k idKey) tag(name string) uint64 { return k.hash('n', []byte(cleanName(name))) }

// mask is its own inverse.
func (k idKey) mask(id uint64) uint64 {
	return id ^ k.hash('s', binary.BigEndian.AppendUint64(nil, id>>tagBits))>>clearBits<<clearBits
}

func (k idKey) draw(name string) fleet.AccountID {
	var salt [8]byte
	rand.Read(salt[:])
	return fleet.AccountID(k.mask(binary.BigEndian.Uint64(salt[:])<<tagBits | k.tag(name)))
}

func (k idKey) tagIn(id fleet.AccountID) uint64 { return k.mask(uint64(id)) % (1 << tagBits) }

// SampleIDs returns for each name an id that ends in the same five bits as its accounts'.
func (a *Authority) SampleIDs(names []string) (ids []fleet.AccountID) {
	key := a.idKey()
	for _, name := range names {
		ids = append(ids, key.draw(name))
	}
	return ids
}

// LaterAccounts returns, by name, the accounts that another copy of the folder issued. It leaves out those
// that such a copy revoked, since it may have given their names to accounts that nobody has seen.
// It finds those that are among seen, or that a record from the exits enrols or amends.
func (a *Authority) LaterAccounts(names []string, seen []fleet.AccountID) (map[string][]fleet.AccountID, error) {
	key, wanted := a.idKey(), map[uint64]bool{}
	for _, name := range names {
		wanted[key.tag(name)] = true
	}
	learned, err := a.readRecords(learnedFile)
	if err != nil {
		return nil, err
	}
	found, freedElsewhere := map[fleet.AccountID]bool{}, revokedBy(learned)
	consider := func(id fleet.AccountID) {
		if !freedElsewhere[id] && wanted[key.tagIn(id)] {
			found[id] = true
		}
	}
	for _, id := range seen {
		consider(id)
	}
	for id := range latestAmendments(learned) {
		consider(id)
	}
	for _, r := range learned {
		for account := range r.Accounts() {
			consider(account.ID)
		}
	}
	for u, err := range a.usersUnder(nil) {
		if err != nil {
			return nil, err
		}
		delete(found, u.ID) // it has another name, and the tag by chance
	}
	byTag, byName := map[uint64][]fleet.AccountID{}, map[string][]fleet.AccountID{}
	for id := range found {
		byTag[key.tagIn(id)] = append(byTag[key.tagIn(id)], id)
	}
	for _, name := range names {
		if ids := byTag[key.tag(name)]; ids != nil {
			byName[name] = ids
		}
	}
	return byName, nil
}
