package carrier

// An ID names one carrier at a relay, and tells its kind. IDs count up from a random
// start, so one is not used again soon, even across a restart. In bits, an ID is
//
//	quic and tls:  serial (31) | kind (1), with a first byte below 0xff
//	later kinds:   0xff (8) | kind (4) | serial (20)
//
// Neither form depends on how many kinds there are, so a relay and its exits may be of different releases.
type ID uint32

const (
	laterIDs       = 0xff << 24 // the lowest ID of the second form
	laterKindShift = 20
	maxKinds       = 16
)

var _ [maxKinds - NumKinds]struct{} // every kind fits in an ID

// NewID returns the ID of a relay's nth carrier.
func NewID(n uint32, kind Kind) ID {
	if kind <= TLS {
		return ID(n%(laterIDs/2)<<1 | uint32(kind))
	}
	return ID(laterIDs | uint32(kind)<<laterKindShift | n%(1<<laterKindShift))
}

// Kind returns the carrier's kind, which is always Known. An ID that names no later
// kind of this release goes by its last bit, since some relays number quic and tls
// carriers through the whole range.
func (id ID) Kind() Kind {
	later := Kind(id >> laterKindShift % maxKinds)
	if id >= laterIDs && later > TLS && later.Known() {
		return later
	}
	return Kind(id & 1)
}
