package directory

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/ledger"
)

// A depot is where a relay keeps its parcels, which it cannot read, as a file each, and the testimony that it carries.
type depot struct {
	dir   string
	write func(path string, data []byte) error
	disk  chan struct{} // full during each write, and while the state folder is lent
	due   chan struct{} // asks keep to look for unsaved parcels

	swapped atomic.Bool // some exit has had other parcels

	mu      sync.Mutex
	parcels [testimonySlot + 1]parcel
	digests ledger.Digests
	unsaved [testimonySlot + 1]bool
}

// testimonySlot comes after the buckets' parcels, and is stored as they are.
const testimonySlot = ledger.Buckets

func newDepot(stateDir string) *depot {
	d := &depot{dir: stateDir, write: statefile.Write, disk: make(chan struct{}, 1), due: make(chan struct{}, 1)}
	d.parcels[testimonySlot], _ = os.ReadFile(d.path(testimonySlot)) // a first run has none, and the exits check its HMAC
	return d
}

func (d *depot) path(slot int) string {
	if slot == testimonySlot {
		return filepath.Join(d.dir, "testimony")
	}
	return filepath.Join(d.dir, "parcels", strconv.Itoa(slot))
}

func (d *depot) carried() testimony {
	d.mu.Lock()
	defer d.mu.Unlock()
	return testimony(d.parcels[testimonySlot])
}

func (d *depot) carry(t testimony) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Equal(d.parcels[testimonySlot], parcel(t)) {
		d.parcels[testimonySlot], d.unsaved[testimonySlot] = parcel(t), true
	}
	d.saveSoon()
}

// load need not check the files, since an exit replaces what it cannot open.
func (d *depot) load() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for b := range ledger.Buckets {
		if p, err := os.ReadFile(d.path(b)); err == nil && len(p) <= maxSealed {
			d.parcels[b], d.digests[b] = p, parcel(p).digest()
		}
	}
}

// lend waits for one write at most, and allows no other until reclaim.
func (d *depot) lend() { d.disk <- struct{}{} }

func (d *depot) reclaim() { <-d.disk }

// saveSoon does not wait for the disk, which may be slow.
func (d *depot) saveSoon() {
	select {
	case d.due <- struct{}{}:
	default:
	}
}

// keep writes what has changed at each saveSoon, and leaves the rest for the next if the disk is full.
func (d *depot) keep(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.due:
		}
		hasRoom := true // for the testimony, which goes before each parcel
		for b := range ledger.Buckets {
			if hasRoom = hasRoom && d.save(ctx, testimonySlot); ctx.Err() != nil || !d.save(ctx, b) {
				break
			}
		}
	}
}

func (d *depot) save(ctx context.Context, b int) (saved bool) {
	select {
	case <-ctx.Done():
		return false
	case d.disk <- struct{}{}:
		defer d.reclaim()
	}
	d.mu.Lock()
	p, unsaved := d.parcels[b], d.unsaved[b]
	d.unsaved[b] = false
	d.mu.Unlock()
	if !unsaved || d.write(d.path(b), p) == nil {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unsaved[b] = true
	return false
}

func (d *depot) sum() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.digests.Sum()
}

// differing returns a page of the parcels that are not an exit's, from one bucket on.
func (d *depot) differing(theirs *ledger.Digests, from int) (page swap) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for b, size := from, 0; b < ledger.Buckets && size < pageSize; b++ {
		if d.digests[b] != theirs[b] {
			page, size = append(page, bucketParcel{uint8(b), d.parcels[b]}), size+len(d.parcels[b])
		}
	}
	return page
}

// replace takes what an exit made of a parcel, unless another exit has added to that meanwhile.
func (d *depot) replace(sent bucketParcel, got parcel) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if b := sent.Bucket; slices.Equal(d.parcels[b], sent.Parcel) && !slices.Equal(got, sent.Parcel) {
		d.parcels[b], d.digests[b], d.unsaved[b] = got, got.digest(), true
	}
}

// swapWith evens the depot with an exit whose parcels have these digests, or nil if they are
// the same. It stops, and is not done, at the first page that ends after limit.
func (d *depot) swapWith(ctx context.Context, c *Client, theirs *ledger.Digests, limit time.Duration) (done bool, err error) {
	if theirs == nil {
		return true, nil
	}
	d.swapped.Store(true)
	for from, began := 0, time.Now(); time.Since(began) < limit; {
		sent := d.differing(theirs, from)
		if len(sent) == 0 {
			return true, nil
		}
		got, err := call[swap](ctx, c, pageTimeout, pathSwap, sent)
		if err != nil {
			return false, err
		}
		if len(got) == 0 || len(got) > len(sent) || slices.ContainsFunc(got, func(p bucketParcel) bool { return len(p.Parcel) > maxSealed }) {
			return false, errors.New("the exit's parcels are malformed")
		}
		for i, p := range got {
			d.replace(sent[i], p.Parcel)
		}
		from = int(sent[len(got)-1].Bucket) + 1
	}
	return false, nil
}
