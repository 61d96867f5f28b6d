package fleet

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// An AccountID is random, so it tells nothing of the account's name or age.
type AccountID uint64

func (id AccountID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// An Account is what a token entitles its holder to. Zero means no limit.
type Account struct {
	ID          AccountID
	Pool        string    // the relays that it may learn of; "" is the default pool
	Expires     time.Time // in whole seconds
	RateKbit    uint32    // kbit/s of payload
	MaxSessions uint16
}

// Expired reports whether the account has run out. Only an exit's clock counts.
func (a Account) Expired(now time.Time) bool {
	return !a.Expires.IsZero() && !now.Before(a.Expires)
}

// Validate reports why a cannot be put in a token.
func (a Account) Validate() error {
	if unix := a.Expires.Unix(); !a.Expires.IsZero() && (unix <= 0 || unix > math.MaxUint32) {
		return fmt.Errorf("expiry %s: it must fall between 1970 and 2106", a.Expires.Format(time.DateOnly))
	}
	return checkLabel("pool", a.Pool)
}

// SignToken returns the token of a valid account.
func (s Signer) SignToken(a Account) []byte {
	var expires uint32
	if !a.Expires.IsZero() {
		expires = uint32(a.Expires.Unix())
	}
	return s.sign(forToken, func(b *cryptobyte.Builder) {
		b.AddUint64(uint64(a.ID))
		b.AddUint32(expires)
		b.AddUint32(a.RateKbit)
		b.AddUint16(a.MaxSessions)
		addShort(b, a.Pool)
	})
}

// VerifyToken checks a token's signature. Whether the account has expired or
// was revoked is left to the caller.
func (k PublicKey) VerifyToken(token []byte) (Account, error) {
	body, err := k.open(forToken, token)
	if err != nil {
		return Account{}, err
	}
	var a Account
	var expires uint32
	if !body.ReadUint64((*uint64)(&a.ID)) || !body.ReadUint32(&expires) || !body.ReadUint32(&a.RateKbit) ||
		!body.ReadUint16(&a.MaxSessions) || !readShort(&body, &a.Pool) || !body.Empty() {
		return Account{}, forToken.wrap(errMalformed)
	}
	if expires != 0 {
		a.Expires = time.Unix(int64(expires), 0).UTC()
	}
	return a, nil
}
