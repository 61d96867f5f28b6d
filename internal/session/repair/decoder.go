package repair

import (
	"errors"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/budget"
	"larchway.example/larchway/internal/session/wire"
)

const (
	// patience is how long a block waits for enough symbols. Its sender has
	// long since resent what it lacks.
	patience = time.Second
	// maxStored bounds the symbols held, over all blocks.
	maxStored = 16 * MaxSources
	// history is how many blocks back the masks reach.
	history = 64
)

// ErrBadSymbol reports a symbol that no encoder makes.
var ErrBadSymbol = errors.New("repair symbol does not fit its block")

// Decoder collects symbols and rebuilds lost sources. Everything that it holds
// is a copy that may be dropped: the sender then resends.
type Decoder struct {
	loan   *budget.Loan
	blocks []*partial // oldest first
	stored int

	// Bit i of each mask stands for block newest-i.
	newest   uint64
	finished uint64 // needs no more symbols
	repaired uint64 // was rebuilt, and its frames accepted
}

type partial struct {
	id               uint64
	expires          time.Duration
	count            int // of sources; 0 until a repair tells
	sources, repairs []*symbol
}

// NewDecoder returns a decoder that borrows its memory from loan.
func NewDecoder(loan *budget.Loan) Decoder { return Decoder{loan: loan} }

// Add takes a symbol. If that completes its block, Add passes each missing
// source, padded with zeros, to deliver, which reports whether it was accepted.
func (d *Decoder) Add(now time.Duration, f wire.Symbol, deliver func([]byte) bool) error {
	isRepair := f.Count > 0
	if len(f.Bytes) > MaxSymbol || f.Count > MaxSources || f.Index >= MaxRepairs || !isRepair && f.Index >= MaxSources {
		return ErrBadSymbol
	}
	b := d.block(now, f.Block)
	if b == nil {
		return nil
	}
	list := &b.sources
	if isRepair {
		list, b.count = &b.repairs, int(f.Count)
	}
	if has(*list, int(f.Index)) || !d.loan.Take(SymbolCost) {
		return nil
	}
	*list = append(*list, newSymbol(int(f.Index), f.Bytes))
	d.stored++

	var err error
	if b.count > 0 && len(b.sources)+len(b.repairs) >= b.count {
		err = d.finish(b, deliver)
	}
	for d.stored > maxStored {
		d.drop(d.blocks[0])
	}
	return err
}

// block returns the block of that id, or nil if it needs no more symbols.
func (d *Decoder) block(now time.Duration, id uint64) *partial {
	if id > d.newest {
		d.finished <<= id - d.newest
		d.repaired <<= id - d.newest
		d.newest = id
	}
	if age := d.newest - id; age >= history || d.finished&(1<<age) != 0 {
		return nil
	}
	for _, b := range slices.Backward(d.blocks) {
		if b.id == id {
			return b
		}
	}
	d.Expire(now)
	if len(d.blocks) == history {
		d.drop(d.blocks[0])
	}
	b := &partial{id: id, expires: now + patience}
	d.blocks = append(d.blocks, b)
	return b
}

func (d *Decoder) finish(b *partial, deliver func([]byte) bool) error {
	defer d.drop(b)
	bit := uint64(1) << (d.newest - b.id)
	d.finished |= bit

	missing := make([]int, 0, MaxSources)
	for i := range b.count {
		if !has(b.sources, i) {
			missing = append(missing, i)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	if len(b.sources)+len(missing) != b.count {
		return ErrBadSymbol
	}
	repairs := b.repairs[:len(missing)]
	size := repairs[0].size
	if slices.ContainsFunc(repairs, func(s *symbol) bool { return s.size != size }) ||
		slices.ContainsFunc(b.sources, func(s *symbol) bool { return s.size > size }) {
		return ErrBadSymbol
	}
	solve(b.sources, repairs, missing)
	accepted := true
	for _, r := range repairs {
		accepted = deliver(r.bytes()) && accepted
	}
	if accepted {
		d.repaired |= bit
	}
	return nil
}

// Refuse notes that a source of the block arrived and was not accepted. The
// block must then never be reported as repaired.
func (d *Decoder) Refuse(now time.Duration, id uint64) {
	if b := d.block(now, id); b != nil {
		d.finished |= 1 << (d.newest - id)
		d.drop(b)
	}
}

// Report returns which recent blocks were rebuilt.
func (d *Decoder) Report() wire.Repaired { return wire.Repaired{Newest: d.newest, Mask: d.repaired} }

// Expiry returns when Expire next has something to free.
func (d *Decoder) Expiry() time.Duration {
	if len(d.blocks) == 0 {
		return math.MaxInt64
	}
	return d.blocks[0].expires
}

// Expire frees the blocks that have waited too long.
func (d *Decoder) Expire(now time.Duration) {
	for len(d.blocks) > 0 && d.blocks[0].expires <= now {
		d.drop(d.blocks[0])
	}
}

func (d *Decoder) drop(b *partial) {
	n := len(b.sources) + len(b.repairs)
	d.stored -= n
	d.loan.Charge(-n * SymbolCost)
	free(b.sources)
	free(b.repairs)
	d.blocks = slices.DeleteFunc(d.blocks, func(o *partial) bool { return o == b })
}

func has(symbols []*symbol, index int) bool {
	return slices.ContainsFunc(symbols, func(s *symbol) bool { return s.index == index })
}
