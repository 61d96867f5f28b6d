// Package stream holds the two halves of a byte stream: a Sender that keeps
// bytes until they are confirmed, and a Receiver that puts them in order.
//
// Offsets are 64 bits and never wrap. A stream's end takes up one offset after
// its last byte, so it is sent, resent and confirmed like any byte.
package stream

import (
	"sync"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/session/budget"
)

const (
	pageSize = 4 << 10
	// Floor is what each half may hold without borrowing, so that no stream
	// ever waits for memory that another one holds. It can be lowered to MinFloor.
	Floor, MinFloor = 16 << 10, pageSize
)

type page [pageSize]byte

var freePages = sync.Pool{New: func() any {
	// Memory fresh from the system must be written before it is read, as a nil
	// check would. Otherwise Linux maps its page of zeros first, and interrupts
	// all the process's cores to replace that.
	p := new(page)
	p[0] = 1
	return p
}}

// pages stores bytes by stream offset, with holes, and charges a loan for all
// that it holds above the floor.
type pages struct {
	loan  *budget.Part
	floor int
	first uint64            // the page number of the queue's front
	queue ring.Queue[*page] // nil where nothing was stored
	count int               // of pages that are not nil
}

// borrowed returns the bytes charged to the loan.
func (p *pages) borrowed() int { return max(0, p.count*pageSize-p.floor) }

// setFloor moves what is held between the floor and the loan.
func (p *pages) setFloor(n int) {
	before := p.borrowed()
	p.floor = min(max(n, MinFloor), Floor)
	p.loan.Charge(p.borrowed() - before)
}

// setLoan moves what is borrowed to another part.
func (p *pages) setLoan(loan *budget.Part) {
	p.loan.Charge(-p.borrowed())
	p.loan = loan
	p.loan.Charge(p.borrowed())
}

// allowance returns how far past start the pages may reach. A stream takes
// only three quarters of what its session could still lend it, which leaves some
// for the next.
func (p *pages) allowance(start uint64) int {
	return p.floor - int(start%pageSize) + max(0, p.loan.Headroom()+p.borrowed())/4*3
}

// missing returns the bytes that storing from start to end would allocate.
func (p *pages) missing(start, end uint64) int {
	n := 0
	for i := int(start/pageSize - p.first); i <= int((end-1)/pageSize-p.first); i++ {
		if i >= p.queue.Len() || *p.queue.At(i) == nil {
			n += pageSize
		}
	}
	return n
}

func (p *pages) store(offset uint64, b []byte) {
	before := p.borrowed()
	for len(b) > 0 {
		i := int(offset/pageSize - p.first)
		for p.queue.Len() <= i {
			p.queue.Push(nil)
		}
		slot := p.queue.At(i)
		if *slot == nil {
			*slot = freePages.Get().(*page)
			p.count++
		}
		n := copy((*slot)[offset%pageSize:], b)
		b, offset = b[n:], offset+uint64(n)
	}
	p.loan.Charge(p.borrowed() - before)
}

// load fills b with stored bytes.
func (p *pages) load(offset uint64, b []byte) {
	for len(b) > 0 {
		pg := *p.queue.At(int(offset/pageSize - p.first))
		n := copy(b, pg[offset%pageSize:])
		b, offset = b[n:], offset+uint64(n)
	}
}

// truncate frees the pages that hold nothing below end.
func (p *pages) truncate(end uint64) {
	before := p.borrowed()
	for i := int((end+pageSize-1)/pageSize - p.first); i < p.queue.Len(); i++ {
		if slot := p.queue.At(i); *slot != nil {
			freePages.Put(*slot)
			*slot = nil
			p.count--
		}
	}
	p.loan.Charge(p.borrowed() - before)
}

// release frees all that lies below start. Nothing is stored from end on, so
// when the two meet, a partly used page goes too.
func (p *pages) release(start, end uint64) {
	before := p.borrowed()
	for ; p.queue.Len() > 0 && (p.first < start/pageSize || start >= end); p.first++ {
		if pg := p.queue.Pop(); pg != nil {
			freePages.Put(pg)
			p.count--
		}
	}
	p.first = start / pageSize
	p.loan.Charge(p.borrowed() - before)
}
