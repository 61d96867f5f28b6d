package fleet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

const forSession purpose = "session"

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
	QuotaMB     uint32 // payload in a calendar month, in units of 1,000,000 bytes

	// AsOf is the stamp, in the log, of the latest change that a token's terms include. It is zero
	// unless no exit had stored that change when the token was signed.
	AsOf uint64

	// The rest is in the log alone, and in no signed token.

	QuotaIsTotal bool   // the quota does not return with the month
	Reset        Reset  // the last one
	Hold         uint32 // the label under which exits note that an account on hold has been used, or zero
	Suspended    bool
	Devices      uint16 // sessions at once over all exits
	Link         Link
	LinkState    LinkState
}

// MaxDevices is the highest limit on devices.
const MaxDevices = 32

// A Reset has an account's use so far count against its quota no longer.
type Reset struct {
	At uint32 // Unix seconds
	// Bytes is AllBytes. In a reset by an earlier release, it is all that the account had ever used by then.
	Bytes uint64
}

// AllBytes marks a reset that begins a new period. Exits label what they count with the period, so it needs no total.
const AllBytes = math.MaxUint64

// Label names the period that the reset has begun. It is zero if there is none.
func (r Reset) Label() uint32 {
	if r.Bytes != AllBytes {
		return 0
	}
	return r.At
}

// Next returns the reset that follows r. Its label is a new one, even within the same second.
func (r Reset) Next(now time.Time) Reset {
	return Reset{At: max(uint32(now.Unix()), r.At+1), Bytes: AllBytes}
}

// Quota returns QuotaMB in bytes.
func (a Account) Quota() uint64 { return uint64(a.QuotaMB) * 1e6 }

func (a Account) addTerms(b *cryptobyte.Builder) {
	b.AddUint32(uint32(max(a.Expires.Unix(), 0)))
	b.AddUint32(a.RateKbit)
	b.AddUint16(a.MaxSessions)
	addShort(b, a.Pool)
}

func (a *Account) readTerms(s *cryptobyte.String) bool {
	var expires uint32
	ok := s.ReadUint32(&expires) && s.ReadUint32(&a.RateKbit) && s.ReadUint16(&a.MaxSessions) && readShort(s, &a.Pool)
	if expires != 0 {
		a.Expires = time.Unix(int64(expires), 0).UTC()
	}
	return ok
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
	if a.Devices > MaxDevices {
		return fmt.Errorf("%d devices: the highest limit is %d", a.Devices, MaxDevices)
	}
	if a.Pool == NameServerPool {
		return fmt.Errorf("the pool %s is for name servers, whose addresses are public, and not for accounts", NameServerPool)
	}
	return checkPool(a.Pool)
}

// An AccountKey is the seed of an account's Ed25519 key. The token names the
// public half, and only the invite holds this, so an exit that has seen a
// token cannot use it. Invites of format 1 have none, and their tokens admit
// whoever holds them.
type AccountKey [ed25519.SeedSize]byte

// AccountKey derives an account's key, so that the authority need not store it.
func (s Signer) AccountKey(id AccountID) *AccountKey {
	return s.AccountKeys().Of(id)
}

// Prove returns the account's signature on the id of one of its sessions, or
// nil if there is no key.
func (k *AccountKey) Prove(session [16]byte) []byte {
	if k == nil {
		return nil
	}
	return ed25519.Sign(ed25519.NewKeyFromSeed(k[:]), forSession.message(session[:]))
}

// SignToken returns the token of a valid account.
func (s Signer) SignToken(a Account) []byte {
	return s.sign(forToken, func(b *cryptobyte.Builder) {
		b.AddUint64(uint64(a.ID))
		a.addTerms(b)
		b.AddBytes(s.AccountKey(a.ID).public())
		if a.QuotaMB != 0 || a.AsOf != 0 {
			b.AddUint32(a.QuotaMB)
		}
		if a.AsOf != 0 {
			b.AddUint64(a.AsOf)
		}
	})
}

// VerifyToken checks a token's signature. Whether the account has expired or
// was revoked, and whether the log has its Link, is left to the caller.
func (k PublicKey) VerifyToken(token []byte) (Account, error) {
	a, _, err := k.openToken(token)
	return a, err
}

// VerifySession is VerifyToken, and checks that the account's key made proof for this session.
func (k PublicKey) VerifySession(token []byte, session [16]byte, proof []byte) (Account, error) {
	a, key, err := k.openToken(token)
	if len(key) > 0 && !ed25519.Verify(key, forSession.message(session[:]), proof) {
		return Account{}, errors.New("the account's key has not signed this session")
	}
	return a, err
}

// openToken returns an empty key for the token of an invite of format 1.
func (k PublicKey) openToken(token []byte) (Account, ed25519.PublicKey, error) {
	if len(token) > 0 && token[0] == loggedTokenFormat {
		return openLoggedToken(token[1:])
	}
	body, err := k.open(forToken, token)
	if err != nil {
		return Account{}, nil, err
	}
	var a Account
	var key []byte
	if !body.ReadUint64((*uint64)(&a.ID)) || !a.readTerms(&body) || !body.Empty() && !body.ReadBytes(&key, ed25519.PublicKeySize) ||
		!body.Empty() && !body.ReadUint32(&a.QuotaMB) || !body.Empty() && !body.ReadUint64(&a.AsOf) || !body.Empty() {
		return Account{}, nil, forToken.wrap(errMalformed)
	}
	return a, key, nil
}
