package explore

import (
	"encoding/binary"
	"reflect"
	"slices"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

// A state names its ledgers, messages and network by their numbers in these
// tables, so that it is small and can be a map's key.
type tables struct {
	ledgers  table[standby.Ledger]
	messages table[message]
	networks table[[]messageID] // sorted
}

type (
	ledgerID  uint32
	messageID uint32
	networkID uint32
)

type kind uint8

const (
	record   kind = iota // between exits
	open                 // to an exit: a join's first packet, which holds the epoch's request
	echo                 // to an exit
	announce             // to the client
	word                 // to the client: a pledge, or its release
	released             // to an exit
)

// A message is anything in the network. Exits are numbered from 0.
type message struct {
	kind              kind
	from, to          uint8
	boot              uint8 // of the exit that holds the join's keys
	epoch, generation uint8
	standby           standby.Message
	pledge            join.Pledge
	ticket            join.Ticket
}

func newTables() tables {
	t := tables{}
	t.networks.add(nil)
	return t
}

// A table numbers the distinct values that it is given, from 0.
type table[T any] struct {
	values []T
	ids    map[string]uint32
	key    []byte
}

func (t *table[T]) add(v T) uint32 {
	t.key = appendValue(t.key[:0], reflect.ValueOf(&v).Elem())
	id, ok := t.ids[string(t.key)]
	if !ok {
		if t.ids == nil {
			t.ids = map[string]uint32{}
		}
		id = uint32(len(t.values))
		t.ids[string(t.key)], t.values = id, append(t.values, v)
	}
	return id
}

// appendValue encodes every field, hidden ones too, so that one added to a
// ledger cannot be left out of its identity.
func appendValue(b []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			b = appendValue(b, v.Field(i))
		}
	case reflect.Slice, reflect.Array, reflect.String:
		b = binary.AppendUvarint(b, uint64(v.Len()))
		for i := range v.Len() {
			b = appendValue(b, v.Index(i))
		}
	case reflect.Pointer:
		if v.IsNil() {
			return append(b, 0)
		}
		return appendValue(append(b, 1), v.Elem())
	case reflect.Bool:
		if v.Bool() {
			return append(b, 1)
		}
		return append(b, 0)
	default:
		if v.CanInt() {
			return binary.AppendVarint(b, v.Int())
		}
		return binary.AppendUvarint(b, v.Uint())
	}
	return b
}

// with returns the network that also holds the messages.
func (t *tables) with(n networkID, sent ...messageID) networkID {
	have := t.networks.values[n]
	if !slices.ContainsFunc(sent, func(m messageID) bool { return !slices.Contains(have, m) }) {
		return n
	}
	all := slices.Concat(have, sent)
	slices.Sort(all)
	return networkID(t.networks.add(slices.Compact(all)))
}

// without returns the network less the messages that match.
func (t *tables) without(n networkID, match func(*message) bool) networkID {
	have := t.networks.values[n]
	matches := func(m messageID) bool { return match(&t.messages.values[m]) }
	if !slices.ContainsFunc(have, matches) {
		return n
	}
	return networkID(t.networks.add(slices.DeleteFunc(slices.Clone(have), matches)))
}
