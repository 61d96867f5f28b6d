package names

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"

	"larchway.example/larchway/internal/base/statefile"
)

const (
	placeFile, placeVersion = "stand-ins.json", 1
	// Some systems take an address that ends in 0 or 255 for a broadcast.
	blocks, perBlock = 256, 254
)

// A place is how far the stand-ins have come through a secret order of the usual
// addresses. It tells of no name, so unlike the stand-ins themselves it may be on a disk.
type place struct {
	stored storedPlace
	order  []uint16 // the addresses' last two bytes; nil until it is needed
	next   int      // in order
	path   string
	saving chan struct{} // closed once the latest block has been stored
	// unsaved waits for its turn at the disk, and is replaced if a later block begins first.
	unsaved atomic.Pointer[storedPlace]
}

type storedPlace struct {
	Seed  [32]byte
	Block byte // of the order, which is stored only once for so many addresses
	// Turns has the blocks of the seed's order, in the order in which they serve. If it is empty, that is the same.
	Turns []byte `json:",omitempty"`
	// Held has the addresses that programs may have held when that block began, in two bytes each.
	Held []byte `json:",omitempty"`
}

// keepPlaceIn goes on after the block that an earlier run came to.
func (t *standIns) keepPlaceIn(dir string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.place = place{path: filepath.Join(dir, placeFile)}
	if statefile.Load(t.place.path, placeVersion, &t.place.stored) == nil {
		t.place.next = int(t.place.stored.Block+1) * perBlock
		t.recallHeldLocked()
		t.place.stir()
		if file, err := os.OpenFile(t.place.path, os.O_WRONLY, 0); err == nil {
			file.Close()
		} else { // every run would begin there
			t.place.next = mathrand.N(blocks * perBlock)
		}
	}
}

func (p *place) shuffled() []uint16 {
	if p.order != nil {
		return p.order
	}
	if p.stored.Seed == [32]byte{} {
		_, _ = rand.Read(p.stored.Seed[:])
	}
	p.order = make([]uint16, blocks*perBlock)
	for i := range p.order {
		p.order[i] = uint16(i/perBlock<<8 | (1 + i%perBlock))
	}
	mathrand.New(mathrand.NewChaCha8(p.stored.Seed)).Shuffle(len(p.order), func(i, j int) { p.order[i], p.order[j] = p.order[j], p.order[i] })
	if len(p.stored.Turns) != blocks {
		p.stored.Turns = make([]byte, blocks)
		for i := range p.stored.Turns {
			p.stored.Turns[i] = byte(i)
		}
	}
	seeded := slices.Clone(p.order)
	for turn, block := range p.stored.Turns {
		copy(p.block(byte(turn)), seeded[int(block)*perBlock:])
	}
	return p.order
}

func (p *place) block(turn byte) []uint16 { return p.shuffled()[int(turn)*perBlock:][:perBlock] }

// stir shuffles the half of the order that has rested longest. The folder may have been put
// back from a copy, and this run would otherwise give out just what the one after that copy did.
func (p *place) stir() {
	first, turns := p.stored.Block+1, p.stored.Turns
	for n := range byte(blocks / 2) {
		i, j := first+n, first+n+mathrand.N(blocks/2-n)
		turns[i], turns[j] = turns[j], turns[i]
		drawn := slices.Clone(p.block(j))
		mathrand.Shuffle(perBlock, reflect.Swapper(drawn))
		copy(p.block(j), p.block(i))
		copy(p.block(i), drawn)
	}
}

// pass moves on past an address. It stores each new block, but keeps no query waiting for the disk.
func (p *place) pass(at int, held func() []byte) {
	block := byte(at / perBlock)
	isNew := block != p.stored.Block || p.saving == nil
	p.stored.Block, p.next = block, (at+1)%len(p.order)
	if p.path == "" || !isNew {
		return
	}
	p.stored.Held = held()
	if p.unsaved.Swap(new(p.stored)) != nil {
		return
	}
	before, saving := p.saving, make(chan struct{})
	p.saving = saving
	go func() {
		defer close(saving)
		if before != nil {
			<-before
		}
		p.unsaved.Swap(nil).save(p.path)
	}()
}

// save does what a full disk allows. It rather leaves no place than an old one, from which the next run would repeat this one's addresses.
func (s storedPlace) save(path string) {
	if statefile.Save(path, placeVersion, s) == nil || statefile.Overwrite(path, placeVersion, s) == nil {
		return
	}
	s.Held = nil
	if statefile.Overwrite(path, placeVersion, s) != nil {
		_ = os.Remove(path) // on a disk that is read-only, the next run does not trust it
	}
}

// wait returns once the block has been stored.
func (p *place) wait() {
	if p.saving != nil {
		<-p.saving
	}
}
