package fleet

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

const forDomestic purpose = "domestic sites"

const (
	// MaxDomestic bounds a signed DomesticList. The largest public lists, of over 100,000 names, take about half of it.
	MaxDomestic = 1 << 20
	// maxDomesticText bounds what that may unpack to.
	maxDomesticText = 8 << 20
)

// A DomesticList is the operator's word on which sites a user may choose to reach outside the tunnel. It is signed as
//
//	serial (8) | gzip of the text
type DomesticList struct {
	// Serial is the time of signing in units of RevisionStep nanoseconds, and above that of every earlier list.
	Serial uint64
	// Text has one pattern a line, as package rules writes them. It is empty if the operator has withdrawn the list.
	Text []byte
}

// Published returns when the list was signed.
func (l DomesticList) Published() time.Time { return time.Unix(0, int64(l.Serial*RevisionStep)).UTC() }

// SignDomestic fails only for a list that is too large.
func (s Signer) SignDomestic(l DomesticList) ([]byte, error) {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // the level is valid, and a buffer takes every write
	_, _ = w.Write(l.Text)
	_ = w.Close()
	signed := s.sign(forDomestic, func(b *cryptobyte.Builder) {
		b.AddUint64(l.Serial)
		b.AddBytes(packed.Bytes())
	})
	if len(l.Text) > maxDomesticText || len(signed) > MaxDomestic {
		return nil, fmt.Errorf("the list takes %d KiB, or %d KiB compressed, and clients take at most %d and %d; shorten it",
			len(l.Text)>>10, len(signed)>>10, maxDomesticText>>10, MaxDomestic>>10)
	}
	return signed, nil
}

// VerifyDomestic checks and unpacks a signed list.
func (k PublicKey) VerifyDomestic(signed []byte) (l DomesticList, err error) {
	body, err := k.open(forDomestic, signed)
	if err != nil {
		return l, err
	}
	if !body.ReadUint64(&l.Serial) {
		return l, forDomestic.wrap(errMalformed)
	}
	packed, err := gzip.NewReader(bytes.NewReader(body))
	if err == nil {
		l.Text, err = io.ReadAll(io.LimitReader(packed, maxDomesticText+1))
	}
	if err != nil || len(l.Text) > maxDomesticText {
		return DomesticList{}, forDomestic.wrap(errMalformed)
	}
	return l, nil
}
