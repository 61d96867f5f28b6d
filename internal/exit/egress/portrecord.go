package egress

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/seal"
)

const (
	portFileHeader = "larchway ports 2\n"
	serialLen      = 8
	storeRetry     = time.Second
)

var anyPortFileHeader = regexp.MustCompile(`^larchway ports \d+\n`)

// A portRecord tells the exit's next run which ports were idle, and in which order.
// Any other may have been in use. It does not say who the peers were.
type portRecord struct {
	// serial is the time of its making in Unix nanoseconds, or more than any before it.
	serial uint64
	portRange
	// The idle ports, by whether they have never had a peer, have had one within restFor, or neither.
	unused, rested []uint16
	resting        map[uint16]recordedRest
}

// A recordedRest says from whom a port rests, and for how many whole restSteps it has.
type recordedRest struct {
	from  classes
	steps int
}

const (
	restSteps = 10
	restStep  = restFor / restSteps
)

func (r *portRecord) idle() []uint16 {
	return slices.AppendSeq(slices.Concat(r.unused, r.rested), maps.Keys(r.resting))
}

// A record lists the idle ports in groups: unused, rested, and those that rest, by the steps that they have
// rested and then the classes that they allow.
const (
	unusedGroup = iota
	restedGroup
	restingGroups
	groupCount = restingGroups + restSteps<<8
)

func (r *portRecord) used() func(port uint16) bool {
	var idle portSet
	idle.add(r.idle()...)
	return func(p uint16) bool { return r.has(p) && !idle.has(p) }
}

// seal returns the serial in the clear and then the rest, which other exits can
// neither read nor change. A zero comes before each group. More make all
// of a range's records the same size, so that one can replace another on a full disk.
func (r *portRecord) seal(key cipher.AEAD) []byte {
	serial := binary.BigEndian.AppendUint64(nil, r.serial)
	groups := [groupCount][]uint16{unusedGroup: r.unused, restedGroup: r.rested}
	for p, rest := range r.resting {
		g := &groups[restingGroups+rest.steps<<8+int(^rest.from)]
		*g = append(*g, p)
	}
	var idle []uint16
	for _, g := range groups {
		idle = append(append(idle, 0), g...)
	}
	plain, _ := binary.Append(nil, binary.BigEndian, slices.Concat([]uint16{r.low, r.high}, idle, make([]uint16, max(r.size()+groupCount-len(idle), 0))))
	return append(serial, key.Seal(nil, nil, plain, serial)...)
}

func openPortRecord(key cipher.AEAD, sealed []byte) (r *portRecord, ok bool) {
	if len(sealed) < serialLen {
		return nil, false
	}
	plain, err := key.Open(nil, nil, sealed[serialLen:], sealed[:serialLen])
	ports := make([]uint16, len(plain)/2)
	if err != nil || len(ports) < 2 {
		return nil, false
	}
	_, _ = binary.Decode(plain, binary.BigEndian, ports) // it has the length
	r = &portRecord{serial: binary.BigEndian.Uint64(sealed), portRange: portRange{ports[0], ports[1]}, resting: map[uint16]recordedRest{}}
	group := -1
	for _, p := range withGroups(ports[2:]) {
		switch {
		case p == 0:
			group++
		case group == unusedGroup:
			r.unused = append(r.unused, p)
		case group < restingGroups:
			r.rested = append(r.rested, p)
		default:
			r.resting[p] = recordedRest{^classes(group - restingGroups), (group - restingGroups) >> 8}
		}
	}
	return r, true
}

// Keepers are the other exits, each of which keeps this one's latest record of ports.
// They hand back what they had by a call to RecallPorts.
type Keepers interface {
	// FetchBackups asks them all. It returns the latest serial that is known to have
	// been backed up, though that record may be lost. wanted is closed once a flow waits.
	FetchBackups(ctx context.Context, wanted <-chan struct{}) (latest uint64)
	// Backup reports whether any has stored the record.
	Backup(ctx context.Context, sealed []byte) bool
}

// A recorder is the state of KeepPorts. The mutex of ports guards it, but for file.
type recorder struct {
	key    cipher.AEAD
	wake   chan struct{}
	wanted chan struct{}
	want   func() // closes wanted

	recalled    *portRecord // the latest of an earlier run
	first, last uint64      // the serials of this run; zero until it has one
	failing     bool        // the last could be stored nowhere

	file    portFile
	yielded bool // the record is now another process's
}

func newRecorder(secret seal.Secret) *recorder {
	key := seal.Derive(secret, "record of ports")
	block, _ := aes.NewCipher(key[:]) // neither can fail with such a key
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	wanted := make(chan struct{})
	return &recorder{key: aead, wake: make(chan struct{}, 1), wanted: wanted, want: sync.OnceFunc(func() { close(wanted) })}
}

func (r *recorder) ask() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// RecallPorts takes a record of this exit's from wherever it was kept. The latest
// counts, so an old or empty disk does no harm.
func (e *Egress) RecallPorts(sealed []byte) {
	ps := e.ports
	r, ok := openPortRecord(ps.key, sealed)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if !ok || ps.recalled != nil && r.serial <= ps.recalled.serial || ps.first <= r.serial && r.serial <= ps.last {
		return
	}
	ps.recalled = r
	if ps.last != 0 { // from a keeper that was silent at the start
		ps.queue.doubt(r.used())
		ps.inheritPastLocked(r)
		ps.last = max(ps.last, r.serial)
		ps.ask()
	}
}

// CheckPortFile refuses a record that a later release wrote, which KeepPorts would replace.
func CheckPortFile(path string) error {
	file, _ := os.ReadFile(path) // a first run has none, and the keepers make up for a damaged one
	if header := anyPortFileHeader.Find(file); header != nil && string(header) != portFileHeader && string(header) != portFileHeader1 {
		return fmt.Errorf("%s begins with %q, a version that this release cannot read", path, bytes.TrimSpace(header))
	}
	return nil
}

// KeepPorts reserves UDP ports ahead of their use, until ctx ends.
func (e *Egress) KeepPorts(ctx context.Context, keepers Keepers) {
	file, _ := os.ReadFile(e.cfg.PortFile) // a first run has none
	var written uint64                     // a serial that the file shows to have existed, even if it is damaged
	if !e.migrateFile(file) && len(file) > 0 {
		written = 1
		e.RecallPorts(bytes.TrimPrefix(file, []byte(portFileHeader)))
	}
	ps := e.ports
	if lost := ps.resume(max(written, keepers.FetchBackups(ctx, ps.wanted))); lost {
		e.cfg.Log.Warn("the record of UDP ports is lost, so new flows must wait until some are quiet", "at_least", quietFor)
	}
	defer ps.file.wait()
	for ctx.Err() == nil {
		sealed := ps.beginRecord(time.Now()).seal(ps.key)
		stored, err := e.storeRecord(ctx, keepers, sealed)
		if ps.finishRecord(stored) {
			e.cfg.Log.Warn("new UDP flows will get no port until this disk, or another exit, can record them", "error", err)
		}
		if !stored {
			ctxtime.Sleep(ctx, storeRetry)
			continue
		}
		e.awaitNextRecord(ctx, sealed, err == nil)
	}
}

// storeRecord reports whether the disk or a keeper has a record, and why the disk has not.
func (e *Egress) storeRecord(ctx context.Context, keepers Keepers, sealed []byte) (stored bool, err error) {
	for range diskTries {
		err = e.ports.file.store(e.cfg.PortFile, sealed)
		if stored = keepers.Backup(ctx, sealed) || err == nil; stored || !errors.Is(err, errDiskBusy) {
			break
		}
	}
	return stored, err
}

// PortsFault returns an error while the record of ports can be stored nowhere.
func (e *Egress) PortsFault() error {
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	if e.ports.failing {
		return errors.New("neither this disk nor another exit can record UDP ports, so new flows may get none")
	}
	return nil
}

// awaitNextRecord meanwhile tries again to write the last, if only other exits have it.
func (e *Egress) awaitNextRecord(ctx context.Context, sealed []byte, written bool) {
	for {
		var retry <-chan time.Time
		if !written {
			retry = time.After(storeRetry)
		}
		select {
		case <-ctx.Done():
			return
		case <-e.ports.wake:
			return
		case <-retry:
			written = e.ports.file.store(e.cfg.PortFile, sealed) == nil
		}
	}
}

// resume takes up the record that has been recalled, and reports whether there was a later one.
func (ps *ports) resume(latest uint64) (lost bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if r := ps.recalled; r != nil {
		ps.queue.resume(r)
		ps.inheritPastLocked(r)
		ps.last = r.serial
	}
	if lost = latest > ps.last; lost {
		ps.queue.doubt(ps.queue.has)
	}
	ps.last = max(ps.last, min(latest, math.MaxInt64), uint64(time.Now().UnixNano()))
	ps.first = ps.last + 1
	return lost
}

// inheritPastLocked takes what a record says of former peers, which is not who they were.
func (ps *ports) inheritPastLocked(r *portRecord) {
	var unused portSet
	unused.add(r.unused...)
	for i, b := range unused {
		ps.forgotten[i] |= ^b
	}
	now := ps.now()
	for p, rest := range r.resting {
		h := ps.past[p]
		h.add(now.Add(-time.Duration(rest.steps)*restStep), everyPeer(rest.from))
		ps.past[p] = h
	}
}

func (ps *ports) beginRecord(now time.Time) *portRecord {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	q := &ps.queue
	ps.last = max(ps.last+1, uint64(now.UnixNano()))
	if q.short() {
		q.beginReserving(func(p uint16) bool { return new(ps.past[p].restsFrom(now)).broad() })
	}
	r := &portRecord{serial: ps.last, portRange: q.portRange, resting: map[uint16]recordedRest{}}
	for _, p := range q.idle {
		h, used := ps.past[p]
		switch from := h.restsFrom(now).classes; {
		case from != 0:
			r.resting[p] = recordedRest{from, int(h.rested(now) / restStep)}
		case used || ps.forgotten.has(p) || !ps.ownsLocked(p):
			r.rested = append(r.rested, p)
		default:
			r.unused = append(r.unused, p)
		}
	}
	return r
}

// finishRecord reports whether this is the first of a series of failures.
func (ps *ports) finishRecord(stored bool) (news bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if stored && !ps.yielded {
		ps.queue.finishReserving()
	}
	ps.topUpLocked()
	news, ps.failing = !stored && !ps.failing, !stored
	return news
}

func (ps *ports) topUpLocked() {
	if ps.queue.short() && len(ps.queue.pending) == 0 && !ps.yielded {
		ps.ask()
	}
}

// comingLocked reports whether a flow that has found no port need only wait for a record.
func (ps *ports) comingLocked() bool {
	q := &ps.queue
	return len(q.reserved) == 0 && len(q.idle)+len(q.pending) > 0 && !ps.failing && !ps.yielded
}
