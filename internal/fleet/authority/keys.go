package authority

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
)

// ServiceKeyVersion is that of a ServiceKey's file.
const ServiceKeyVersion = 1

// A ServiceKey is all that the accounts service needs in place of the folder. It can issue, change and revoke
// accounts, and read every link and relay's address. It cannot sign a node, a setting, an admin or another key.
type ServiceKey struct {
	Credentials fleet.Credentials // its seed gives the signing key too
	Grant       []byte
	Secrets     secrets
	Exits       [][]byte                // signed records; it learns of later ones from these
	Names       map[fleet.NodeID]string `json:",omitempty"` // of the nodes, when it was made
}

func (k *ServiceKey) signer() fleet.Signer {
	return fleet.NewSigner(fleet.DeriveKey(k.Credentials.Seed, "delegated key"))
}

// A Mandate is what the accounts service runs on.
type Mandate struct {
	Registrar *Registrar
	Identity  *fleet.Identity
	Nodes     [][]byte // signed records with which to find the fleet

	names map[fleet.NodeID]string
}

// Mandate returns one with the root key and the folder's own log. It may be used after Close.
func (a *Authority) Mandate() (*Mandate, error) {
	credentials, err := a.signer.Issue(fleet.RoleService, 0, randomSeed())
	if err = cmp.Or(err, a.LogNodes()); err != nil {
		return nil, err
	}
	r := &Registrar{secrets: a.secrets, signer: a.signer, sealer: a.sealer, db: new(*a.db)}
	identity, err := credentials.Identity(fleet.RoleService)
	return &Mandate{r, identity, ledger.Signed(a.ExitRecords()), a.nodeNames()}, err
}

// OpenServiceKey reads a ServiceKey's file. The caller says where the log of its Registrar is kept.
func OpenServiceKey(path string) (*Mandate, error) {
	var k ServiceKey
	err := statefile.Load(path, ServiceKeyVersion, &k)
	if err != nil {
		return nil, err
	}
	identity, err := k.Credentials.Identity(fleet.RoleService)
	if err != nil || k.Secrets.AccountKeys.Of(0) == nil || slices.ContainsFunc(sharedUses, func(use string) bool { return len(k.Secrets.Derived[use]) != 32 }) {
		return nil, fmt.Errorf(`%s is not a key from "larchway accounts key add"`, path)
	}
	grant, err := identity.Authority.VerifyGrant(k.Grant)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if time.Now().After(grant.Expires) {
		return nil, fmt.Errorf(`%s expired on %s; "larchway accounts key add" makes another`, path, grant.Expires.Format(time.DateOnly))
	}
	r := &Registrar{secrets: k.Secrets, sealer: sharedSealer(k.Secrets.Secret)}
	r.useLog(&logdb.DB{Authority: identity.Authority, Signer: k.signer(), Grant: grant})
	return &Mandate{r, identity, k.Exits, k.Names}, nil
}

// NewServiceKey writes a ServiceKey to a file, which appears only once the key is logged and so can be revoked.
func (a *Authority) NewServiceKey(name string, expires time.Time, out string) error {
	if err := (fleet.Account{Expires: expires}).Validate(); err != nil || expires.IsZero() {
		return cmp.Or(err, errors.New("a key must expire"))
	} else if len(a.ExitRecords()) == 0 {
		return errors.New(`the network has no exit that the service could call: add one first, with "larchway node add"`)
	}
	var number uint16
	err := a.view(func(tx *logdb.Tx) error {
		for number == 0 || len(tx.Row(entry.Keys, uint64(number))) > 0 {
			number = binary.BigEndian.Uint16(new(randomSeed())[:])
		}
		return nil
	})
	if err != nil {
		return err
	}
	k := &ServiceKey{Secrets: a.secrets, Exits: ledger.Signed(a.ExitRecords()), Names: a.nodeNames()}
	k.Credentials, err = a.signer.IssueUntil(expires, fleet.RoleService, number, randomSeed())
	if err != nil {
		return err
	}
	k.Grant = a.signer.SignGrant(fleet.Grant{Number: number, Key: k.signer().Public(), Expires: expires, Tables: entry.Delegable})
	return statefile.SaveWith(out, ServiceKeyVersion, k, func() error {
		return a.update(func(tx *logdb.Tx) error {
			if err := a.addAccess(tx, entry.Keys, Access{ID: uint64(number), Name: name, Expires: expires.UTC().Truncate(time.Second)}); err != nil {
				return err
			}
			a.shareMirrors(tx)
			return nil
		})
	})
}

// Adopt signs under the root key all that a delegated key has signed, so that nothing is lost when that is revoked.
func (a *Authority) Adopt(key Access) error {
	return a.update(func(tx *logdb.Tx) error {
		tx.Adopt(uint16(key.ID))
		return nil
	})
}
