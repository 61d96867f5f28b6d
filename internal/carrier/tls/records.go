package tls

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/gorilla/websocket"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/carrier"
)

// A TLS record's nonce is its place in the sequence, which a reader behind a hole
// cannot know. So after the upgrade the ends seal records of the same shape
// whose nonce is their offset in the stream, which TCP tells.

const (
	recordHeader = 5
	maxSealed    = maxBundle + seal.Overhead
	// A key serves 16 GiB of the stream.
	keyPhaseBits = 34
	// maxFalseStarts bounds the work that bytes which only look like headers can cause.
	maxFalseStarts = 16
	// maxFragments bounds what is kept beside holes that may never be filled.
	maxFragments = 256
	// ownOverhead is what one of these records adds to its messages.
	ownOverhead = recordHeader + seal.Overhead

	up, down = "tls up", "tls down"
)

// recordStart begins every TLS 1.3 record after the handshake.
var recordStart = []byte{23, 3, 3}

// bare is the associated data of a record with one full message, which goes
// without its length so as to fit one segment of a 1280-byte IPv4 path.
var bare = []byte{1}

var errBadRecord = errors.New("bad record on a tls carrier")

// keys is a secret that the two ends of one TLS connection share.
type keys seal.Secret

func exportKeys(export func(label string, context []byte, length int) ([]byte, error)) (k keys, ok bool) {
	secret, err := export("EXPORTER-larchway-records", nil, len(k))
	copy(k[:], secret)
	return k, err == nil
}

// name is offered as the WebSocket's subprotocol. A relay finds the same only if no proxy is between.
func (k keys) name() string {
	name := seal.Derive(k, "tls name")
	return base64.RawURLEncoding.EncodeToString(name[:9])
}

func offeredKeys(r *http.Request) (k keys, ok bool) {
	if r.TLS != nil {
		k, ok = exportKeys(r.TLS.ExportKeyingMaterial)
	}
	return k, ok && slices.Contains(websocket.Subprotocols(r), k.name())
}

// A recordKey is the cipher of one direction.
type recordKey struct {
	secret seal.Secret
	phase  int64
	aead   cipher.AEAD
	nonce  [12]byte
}

// at returns the cipher and the nonce of the record that begins at offset.
func (k *recordKey) at(offset int64) (cipher.AEAD, []byte) {
	if phase := offset >> keyPhaseBits; k.aead == nil || phase != k.phase {
		key := seal.Derive(k.secret, "key "+strconv.FormatInt(phase, 10))
		block, _ := aes.NewCipher(key[:16]) // the key size is valid
		k.aead, _ = cipher.NewGCM(block)
		k.phase = phase
	}
	binary.BigEndian.PutUint64(k.nonce[4:], uint64(offset))
	return k.aead, k.nonce[:]
}

// records is the framing between a client and its relay itself.
type records struct {
	socket *socket
	sealer recordSealer
	opener recordOpener
	// If they are set, sealing is shown all messages with the offsets that their records lie
	// between, and skips is asked at each arrival whether holes may stay open for good.
	sealing func(messages []byte, start, end int64)
	skips   func() bool
}

func newRecords(s *socket, k keys, out, in string) *records {
	r := &records{socket: s}
	r.opener.reach = 2 * int64(s.window) // the kernel may have offered more before the move
	r.sealer.secret, r.opener.secret = seal.Derive(k, out), seal.Derive(k, in)
	return r
}

// scratch holds room for a bundle's records, however small they are cut.
var scratch = sync.Pool{New: func() any { return new([2 * maxBundle]byte) }}

func (r *records) write(messages []byte, size int) error {
	buf := scratch.Get().(*[2 * maxBundle]byte)
	defer scratch.Put(buf)
	start := r.sealer.offset
	sealed := r.sealer.append(buf[:0], messages, size)
	if r.sealing != nil {
		r.sealing(messages, start, r.sealer.offset)
	}
	_, err := r.socket.Write(sealed)
	return err
}

func (r *records) read(take func([]byte) error) error {
	return r.socket.receive(func(offset int64, data []byte) error {
		r.opener.lastingHoles = r.skips != nil && r.skips()
		return r.opener.add(offset, data, take)
	})
}

type recordSealer struct {
	recordKey
	offset int64
}

// append seals whole messages in records of about size bytes.
func (s *recordSealer) append(dst, messages []byte, size int) []byte {
	for len(messages) > 0 {
		n, start := wholeMessages(messages, size), len(dst)
		bundle, label := messages[:n], []byte(nil)
		if n == lengthSize+carrier.MaxMessage && wholeMessages(bundle, 0) == n {
			bundle, label = bundle[lengthSize:], bare
		}
		dst = binary.BigEndian.AppendUint16(append(dst, recordStart...), uint16(len(bundle)+seal.Overhead))
		aead, nonce := s.at(s.offset)
		dst = aead.Seal(dst, nonce, bundle, label)
		s.offset, messages = s.offset+int64(len(dst)-start), messages[n:]
	}
	return dst
}

// A recordOpener takes a stream's bytes in any order, each once, and keeps only
// those of records that are not whole yet.
type recordOpener struct {
	recordKey
	fragments    []fragment // in order, and not touching
	falseStarts  int
	lastingHoles bool  // the fragments beside them are dropped once they are out of reach
	reach        int64 // how far beyond a hole the peer can send
	got, end     int64 // the number of bytes that have come, and the offset after the highest
}

type fragment struct {
	offset int64
	data   []byte
}

func (f fragment) end() int64 { return f.offset + int64(len(f.data)) }

// add passes take the bundle of each record that data completes.
func (o *recordOpener) add(offset int64, data []byte, take func([]byte) error) error {
	f := fragment{offset, data}
	first, _ := slices.BinarySearchFunc(o.fragments, offset, func(f fragment, at int64) int { return cmp.Compare(f.end(), at) })
	last, owned := first, false
	if last < len(o.fragments) && o.fragments[last].end() == offset {
		f = fragment{o.fragments[last].offset, append(o.fragments[last].data, data...)}
		last, owned = last+1, true
	}
	if last < len(o.fragments) && o.fragments[last].offset == f.end() {
		f.data = slices.Concat(f.data, o.fragments[last].data)
		last, owned = last+1, true
	}
	var kept [2]fragment
	left, err := o.open(f, kept[:0], take)
	for i, part := range left {
		if len(part.data) > 2*(recordHeader+maxSealed) {
			return errBadRecord // there would be a whole one in it
		} else if !owned || len(part.data) < len(f.data) {
			left[i].data = bytes.Clone(part.data)
		}
	}
	o.fragments = slices.Replace(o.fragments, first, last, left...)
	o.got, o.end = o.got+int64(len(data)), max(o.end, f.end())
	for o.lastingHoles && len(o.fragments) > 0 && (len(o.fragments) > maxFragments || o.end-o.fragments[0].end() > o.reach) {
		o.fragments = slices.Delete(o.fragments, 0, 1)
	}
	if err == nil && o.stranded() {
		return errBadRecord
	}
	return err
}

func (o *recordOpener) unseal(buf []byte, offset int64, sealed []byte) ([]byte, error) {
	aead, nonce := o.at(offset)
	if len(sealed) == carrier.MaxMessage+seal.Overhead {
		if bundle, err := aead.Open(binary.BigEndian.AppendUint16(buf, carrier.MaxMessage), nonce, sealed, bare); err == nil {
			return bundle, nil
		}
	}
	return aead.Open(buf, nonce, sealed, nil)
}

// stranded reports whether the first fragment has no hole beside it, and so can
// never become a record. A peer could otherwise leave any amount between good ones.
func (o *recordOpener) stranded() bool {
	if len(o.fragments) == 0 {
		return false
	}
	behind := o.end - o.fragments[0].end()
	return behind > o.reach || behind > 0 && o.got == o.end
}

// open finds the whole records in f, and appends to left what is before and after them.
func (o *recordOpener) open(f fragment, left []fragment, take func([]byte) error) ([]fragment, error) {
	buf := scratch.Get().(*[2 * maxBundle]byte)
	defer scratch.Put(buf)
	done, aligned := 0, f.offset == 0 // aligned: a record is known to begin at done
	for at := 0; ; at++ {
		skip := bytes.Index(f.data[at:], recordStart)
		if at += skip; skip < 0 || len(f.data)-at < recordHeader {
			break
		}
		end := at + recordHeader + int(binary.BigEndian.Uint16(f.data[at+len(recordStart):]))
		var bundle []byte
		err := errBadRecord
		if sized := end-at <= recordHeader+maxSealed; sized && end > len(f.data) && aligned && at == done {
			break
		} else if sized && end <= len(f.data) {
			if bundle, err = o.unseal(buf[:0], f.offset+int64(at), f.data[at+recordHeader:end]); err != nil {
				o.falseStarts++
			}
		}
		switch {
		case aligned && (err != nil || at > done), o.falseStarts > maxFalseStarts:
			return nil, errBadRecord
		case err != nil:
			continue
		case at > done:
			left = append(left, fragment{f.offset, f.data[:at]})
		}
		if err := take(bundle); err != nil {
			return nil, err
		}
		o.falseStarts = max(o.falseStarts-1, 0)
		at, done, aligned = end-1, end, true
	}
	if done < len(f.data) {
		left = append(left, fragment{f.offset + int64(done), f.data[done:]})
	}
	return left, nil
}

// A recordReader never reads past the end of a TLS record, so that the TLS
// library does not swallow the first of ours.
type recordReader struct {
	net.Conn
	greedy bool // the connection stays TLS
	header [recordHeader]byte
	got    int // bytes of the record
}

func (r *recordReader) Read(b []byte) (int, error) {
	if r.greedy {
		return r.Conn.Read(b)
	}
	size := func() int { return recordHeader + int(binary.BigEndian.Uint16(r.header[len(recordStart):])) }
	if r.got >= size() {
		r.got = 0
	}
	want := recordHeader - r.got
	if want <= 0 {
		want = size() - r.got
	}
	n, err := r.Conn.Read(b[:min(len(b), want)])
	copy(r.header[min(r.got, recordHeader):], b[:n])
	r.got += n
	return n, err
}
