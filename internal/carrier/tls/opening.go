package tls

import (
	cryptorand "crypto/rand"
	"io"
	"math"
	"math/rand/v2"
	"net/http"

	"larchway.example/larchway/internal/base/seal"
)

// Censors write rules on the sizes of a connection's first records. An application's messages have any size, so each
// end draws the sizes of its first few, and fits its bundles to those by padding and by records that are all padding.
// It adds no segment to a write, and so nothing more that could be lost. See journal/the-first-packets.md.

const (
	// dressedRecords follow the upgrade or its answer.
	dressedRecords = 6
	// blankRecord is the Control message that is a record by itself. Its number is far from the others.
	blankRecord = 0x100
	// leastRecord is a WebSocket's shortest message in TLS, and tinyRecords how many sizes such ones have.
	leastRecord, tinyRecords = 25, 4
)

// drawSize returns the size of a record with an application's message. A third of those from a browser are
// a few bytes long, such as commands. The others, and a server's, are spread over small and large alike.
func drawSize(browser bool) int {
	const most = firstRecord + seal.Overhead
	switch n := rand.N(3); {
	case n == 0 && browser:
		return leastRecord + rand.N(tinyRecords)
	case n == 1:
		return leastRecord + rand.N(most-leastRecord)
	}
	return int(leastRecord * math.Pow(float64(most)/leastRecord, rand.Float64()))
}

// An opening is the writer's. Its zero value is over.
type opening struct {
	toDress int // records
}

// dress appends whole messages to dst as the next of the first records, after those that are drawn too small for
// them. The result takes no more than one segment, if the messages do not.
func (o *opening) dress(dst, messages []byte, browser bool) []byte {
	const added = ownOverhead + controlSize // by one more record, and by the Control message that ends it
	room := firstRecord - len(messages)
	for ; o.toDress > 0; o.toDress-- {
		size := drawSize(browser) - seal.Overhead
		if size >= len(messages) {
			o.toDress--
			return appendExactPadding(append(dst, messages...), min(size-len(messages), room))
		}
		if size+added > room {
			o.toDress--
			break
		}
		dst, room = appendControl(dst, blankRecord, padding[:size-controlSize]), room-size-ownOverhead
	}
	return append(dst, messages...)
}

func appendExactPadding(dst []byte, n int) []byte {
	if n < controlSize {
		return dst
	}
	return appendControl(dst, joins, padding[:n-controlSize])
}

// A page's first request is seldom alone. So a carrier of ordinary requests follows
// its own with a few that mean nothing, whose number is pagePart, and does not wait for them.
const pagePart, mostParts = 0, 3

func (r *requests) askForParts() {
	for range 1 + rand.N(mostParts) {
		go r.send(r.ctx, http.MethodPost, pagePart, appendPadding(nil, firstRecord))
	}
}

func servePart(w http.ResponseWriter, r *http.Request) {
	_, _ = io.CopyN(io.Discard, r.Body, maxUpload)
	w.Header().Set("Content-Type", "application/octet-stream")
	part := make([]byte, rand.N(firstRecord))
	cryptorand.Read(part) // or a proxy could compress it
	_, _ = w.Write(part)
}
