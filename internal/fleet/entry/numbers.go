package entry

import (
	"bytes"
	"encoding/binary"
)

// bigEndian returns a number with no leading zeros.
func bigEndian(n uint64) []byte {
	return bytes.TrimLeft(binary.BigEndian.AppendUint64(nil, n), "\x00")
}

// number undoes bigEndian.
func number(value []byte) (n uint64) {
	for _, b := range value {
		n = n<<8 | uint64(b)
	}
	return n
}

func uvarints(numbers ...uint64) (value []byte) {
	for _, n := range numbers {
		value = binary.AppendUvarint(value, n)
	}
	return value
}

// readUvarints takes those that are missing for zero, and reports whether none is.
func readUvarints(value []byte, into ...*uint64) bool {
	last := len(into) - 1
	rest := cutUvarints(value, into[:last]...)
	return len(cutUvarints(rest, into[last])) < len(rest)
}

// cutUvarints is like readUvarints, but returns what follows them.
func cutUvarints(value []byte, into ...*uint64) (rest []byte) {
	for _, number := range into {
		var n int
		*number, n = binary.Uvarint(value)
		value = value[max(n, 0):]
	}
	return value
}
