package fleet

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/carrier"
)

const forServerName purpose = "server name"

// MaxServerNames is the longest list of candidate server names. Each costs some client a dial to try.
const MaxServerNames = 2000

// A ServerName is a name that clients may send, in place of its own, to a relay with a pinned key.
// Each is signed by itself, so that a few fit in a Welcome and a seized exit cannot mark
// clients with a name of its choosing.
type ServerName struct {
	Name   string
	Signed []byte
}

// A NameTag stands for a server name in reports. Zero stands for a relay's own.
type NameTag uint32

// TagOfName returns the tag of a name, which is zero only for the empty one.
func TagOfName(name string) NameTag {
	if name == "" {
		return 0
	}
	return NameTag(max(crc32.ChecksumIEEE([]byte(name)), 1))
}

// CheckServerName says why a name cannot go in a hello.
func CheckServerName(name string) error {
	if len(name) > maxServerName || !hostPattern.MatchString(name) {
		return fmt.Errorf("server name %q: it must be a host name of at most %d characters in lower case, such as www.example.org",
			name, maxServerName)
	}
	return nil
}

// SignServerName signs a name that CheckServerName accepts.
func (s Signer) SignServerName(name string) ServerName {
	return ServerName{name, s.sign(forServerName, func(b *cryptobyte.Builder) { b.AddBytes([]byte(name)) })}
}

// VerifyServerName returns a name if the authority has signed it.
func (k PublicKey) VerifyServerName(signed []byte) (string, error) {
	name, err := k.open(forServerName, signed)
	return string(name), err
}

// ParseServerName leaves the signature unchecked. It does not keep signed.
func ParseServerName(signed []byte) (ServerName, error) {
	name, err := unwrap(forServerName, signed)
	return ServerName{string(name), slices.Clone(signed)}, err
}

// A NameList is the operator's list of candidate server names. It never changes, and the zero value is empty.
type NameList struct {
	All    []ServerName // in alphabetical order
	Digest uint32       // zero for an empty list
	byTag  map[NameTag]ServerName
}

// NewNameList returns the list of some names, which it keeps.
func NewNameList(names []ServerName) NameList {
	slices.SortFunc(names, func(a, b ServerName) int { return strings.Compare(a.Name, b.Name) })
	l := NameList{All: names, byTag: make(map[NameTag]ServerName, len(names))}
	for _, n := range names {
		l.byTag[TagOfName(n.Name)], l.Digest = n, crc32.Update(l.Digest, crc32.IEEETable, n.Signed)
	}
	return l
}

// Find returns the name with a tag. Every list has a relay's own name, as the zero ServerName.
func (l NameList) Find(tag NameTag) (ServerName, bool) {
	n, ok := l.byTag[tag]
	return n, ok || tag == 0
}

// TakesAnyName reports whether r may be dialled by a name that is not its own. Only a pin
// can then tell that it is r, and a reverse proxy would look for another site.
func (r *Relay) TakesAnyName() bool { return r.Pin != carrier.Pin{} && !r.Proxied() }
