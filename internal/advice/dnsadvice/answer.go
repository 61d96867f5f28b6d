package dnsadvice

import (
	"net/netip"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
)

const (
	heardSize = 2 * advice.MaxEntries / 8
	plainSize = heardSize + 1 + advice.MaxSize
)

// An Answer is the fleet's advice, and what is too new to be in it. The zero value says nothing.
type Answer struct {
	Advice advice.Advice
	heard  [heardSize]byte // two bits for each entry, the lower for UDP
}

func heardBit(entry int, over carrier.Transport) (index int, mask byte) {
	bit := 2 * entry
	if over == carrier.TCP {
		bit++
	}
	return bit / 8, 1 << (bit % 8)
}

// Hear notes that the relay of an entry has just carried a packet from the asker's network.
func (a *Answer) Hear(entry int, over carrier.Transport) {
	if i, mask := heardBit(entry, over); i < heardSize {
		a.heard[i] |= mask
	}
}

// Heard reports whether Hear has noted that of the relay at addr.
func (a *Answer) Heard(addr netip.AddrPort, over carrier.Transport) bool {
	tag := advice.TagOf(addr)
	for entry, e := range a.Advice {
		if i, mask := heardBit(entry, over); e.At == tag && i < heardSize && a.heard[i]&mask != 0 {
			return true
		}
	}
	return false
}

func (a *Answer) marshal() []byte {
	plain := make([]byte, plainSize)
	copy(plain, a.heard[:])
	plain[heardSize] = byte(copy(plain[heardSize+1:], a.Advice.Marshal()))
	return plain
}

func parseAnswer(plain []byte) (a Answer, err error) {
	if len(plain) != plainSize || plain[heardSize] > advice.MaxSize {
		return a, advice.ErrMalformed
	}
	copy(a.heard[:], plain)
	a.Advice, err = advice.Parse(plain[heardSize+1:][:plain[heardSize]])
	return a, err
}
