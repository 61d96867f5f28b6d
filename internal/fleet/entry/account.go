package entry

import (
	"encoding/binary"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// The fields of an account. A number is big-endian with no leading zeros, and a cell that is absent is zero.
const (
	Revoked Field = iota + 1 // has no value, and is never unset
	Pool
	Expires // in Unix seconds
	Rate
	Sessions
	Quota
	QuotaIsTotal
	Reset // its time (4) and bytes (8)
	Suspended
	Devices
	Link
	commandsTally // see tallies.go for the tallies, the increases and overruled
	serviceTally
	expirySetting // see settingOf
	expiryIncrease
	quotaSetting
	quotaIncrease
	overruled
	expiryCarry // see carry.go, and addition.go for the fields from firstAddition on
	quotaCarry
	expiryMark
	quotaMark

	Name     = FirstSealed     // its stamp orders accounts by age
	Details  = FirstSealed + 1 // what the accounts service was told when it issued the account, or what release 0.5 has made of that
	Requests = FirstSealed + 2 // and the next few: those that the service must not carry out again
	// NameWasFree has no value. It says that the account's issuer had heard of all that the service had confirmed.
	NameWasFree = FirstSealed + 32
	// ResetShares says which exits had counted the bytes of a Reset.
	ResetShares = FirstSealed + 33
	// LiftedHold is the hold in Details, once that has been ended or replaced.
	LiftedHold = FirstSealed + 34
	// ReplacedLimit is likewise the quota in Details.
	ReplacedLimit = FirstSealed + 35
	// Token is one that the root key has signed, so that a delegated key can give out the account's link.
	Token = FirstSealed + 36
	// Withdrawn has no value. It says that the account was revoked so as to leave its name to another.
	Withdrawn = FirstSealed + 37
	// PurgedBy is the service's note of the request that revoked the account with others.
	PurgedBy = FirstSealed + 38

	// Each of these replaces one fact in Details, so that a change of one undoes no change of another.
	Note      = FirstSealed + 40
	Owner     = FirstSealed + 41
	Protocols = FirstSealed + 42
	// Hold and ExactQuota count only while their stamp is the Basis of Expires, and of Quota.
	Hold       = FirstSealed + 43
	ExactQuota = FirstSealed + 44
)

// TermFields are those that a token has too.
var TermFields = []Field{Pool, Expires, Rate, Sessions, Quota}

// AllTerms are those, and the ones that only the log has.
var AllTerms = []Field{Pool, Expires, Rate, Sessions, Quota, QuotaIsTotal, Reset, Suspended, Devices, Link}

// Issued is the stamp of the terms with which an account was issued. Only later ones override a token.
const Issued = 1

// StampAt returns the stamp of a change to an account at a time in Unix nanoseconds. It counts
// units of 66 µs, which is finer than two commands can follow each other, and saves two bytes.
func StampAt(nanoseconds uint64) uint64 { return nanoseconds / fleet.RevisionStep }

// secondsAt returns a stamp's time in Unix seconds.
func secondsAt(stamp uint64) uint64 { return stamp * fleet.RevisionStep / uint64(time.Second) }

// Term returns one of an account's terms as a cell's value.
func Term(a fleet.Account, f Field) []byte {
	var n uint64
	switch f {
	case Pool:
		return []byte(a.Pool)
	case Expires:
		n = uint64(max(a.Expires.Unix(), 0))
	case Rate:
		n = uint64(a.RateKbit)
	case Sessions:
		n = uint64(a.MaxSessions)
	case Quota:
		n = uint64(a.QuotaMB)
	case QuotaIsTotal:
		n = bit(a.QuotaIsTotal)
	case Suspended:
		n = bit(a.Suspended)
	case Devices:
		n = uint64(a.Devices)
	case Reset:
		if a.Reset != (fleet.Reset{}) {
			return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, a.Reset.At), a.Reset.Bytes)
		}
	case Link:
		if a.Link != (fleet.Link{}) {
			return a.Link[:]
		}
	}
	return bigEndian(n)
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// Apply returns a with the terms that were set at stamp since or later.
func (s Cells) Apply(a fleet.Account, since uint64) fleet.Account {
	a.Hold = 0
	for c := range s.All() {
		if c.Stamp < since {
			continue
		}
		n := number(c.Value)
		switch c.Field {
		case Pool:
			a.Pool = string(c.Value)
		case Expires:
			a.Expires = time.Time{}
			if seconds := inUnits(Expires, s.limit(c)); seconds != 0 {
				a.Expires = time.Unix(int64(seconds), 0).UTC()
			}
		case Rate:
			a.RateKbit = uint32(n)
		case Sessions:
			a.MaxSessions = uint16(n)
		case Quota:
			a.QuotaMB = uint32(inUnits(Quota, s.limit(c)))
		case QuotaIsTotal:
			a.QuotaIsTotal = n != 0
		case Suspended:
			a.Suspended = n != 0
		case Devices:
			a.Devices = uint16(n)
		case Reset:
			a.Reset = (fleet.Reset{Bytes: n})
			if len(c.Value) > 8 {
				a.Reset.At = binary.BigEndian.Uint32(c.Value)
			}
		case Link:
			a.Link = fleet.Link{}
			copy(a.Link[:], c.Value)
		case Hold:
			if c.Stamp == s.Basis(Expires) {
				a.Hold = holdLabel(c.Stamp)
			}
		}
	}
	return a
}

// holdLabel is never zero, and is below the label of any reset, which is a time after 2004.
func holdLabel(stamp uint64) uint32 { return uint32(stamp%(1<<30) + 1) }

// TermsFor returns what the holder of a token gets, given the account's row.
func (s Cells) TermsFor(token fleet.Account) fleet.Account {
	since := uint64(Issued + 1)
	if token.Link != (fleet.Link{}) { // such a token has no terms
		since = 0
	}
	a := s.Apply(token, since)
	if since > 0 && s.Amended() < token.AsOf { // the token brings a change that has yet to come by the log
		a.Pool, a.Expires, a.RateKbit, a.MaxSessions, a.QuotaMB = token.Pool, token.Expires, token.RateKbit, token.MaxSessions, token.QuotaMB
	}
	link, _ := s.Get(Link)
	var logged fleet.Link
	copy(logged[:], link.Value)
	switch a.Link = token.Link; {
	case logged == token.Link:
		a.LinkState = fleet.LinkCurrent
	case since == 0 && link.Stamp < token.AsOf:
		a.LinkState = fleet.LinkUnknown
	default:
		a.LinkState = fleet.LinkReplaced
	}
	return a
}

// Amended returns the stamp of the latest change to an account's terms, which is Issued or less if there is none.
func (s Cells) Amended() (stamp uint64) {
	for c := range s.All() {
		if c.Field < FirstSealed {
			stamp = max(stamp, c.Stamp)
		}
	}
	return stamp
}

// Has reports whether a field has a cell.
func (s Cells) Has(f Field) bool {
	_, ok := s.Get(f)
	return ok
}

// Revocation is the cells that end an account.
func Revocation() Cells { return NewCells(Cell{Field: Revoked}) }
