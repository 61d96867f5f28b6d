package advice

import (
	"math"
	"math/bits"
)

// A Voter stands for an account at one relay for one day. Hundreds of accounts
// share each value, so it tells nobody who voted.
type Voter uint8

// A sketch counts distinct accounts by linear counting (Whang et al., 1990): each
// sets one bit, however often it votes. It saturates near 1,400.
type sketch [sketchBits / 64]uint64

const sketchBits = 256

func (s *sketch) add(v Voter)      { s[v/64] |= 1 << (v % 64) }
func (s *sketch) remove(v Voter)   { s[v/64] &^= 1 << (v % 64) }
func (s *sketch) has(v Voter) bool { return s[v/64]&(1<<(v%64)) != 0 }

func (s *sketch) count() int {
	zeros := sketchBits
	for _, word := range s {
		zeros -= bits.OnesCount64(word)
	}
	return estimates[zeros]
}

var estimates = func() (byZeros [sketchBits + 1]int) {
	for zeros := range byZeros {
		byZeros[zeros] = int(math.Round(sketchBits * math.Log(sketchBits/float64(max(zeros, 1)))))
	}
	return byZeros
}()

// voters is a sketch that forgets: a vote outlasts one call to age, and not two.
type voters struct{ present, past sketch }

func (s *voters) add(v Voter)      { s.present.add(v) }
func (s *voters) has(v Voter) bool { return s.present.has(v) || s.past.has(v) }
func (s *voters) age()             { *s = voters{past: s.present} }

func (s *voters) remove(v Voter) {
	s.present.remove(v)
	s.past.remove(v)
}

func (s *voters) count() int {
	both := s.present
	for i := range both {
		both[i] |= s.past[i]
	}
	return both.count()
}
