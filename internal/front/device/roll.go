package device

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync"

	"larchway.example/larchway/internal/front/names"
)

// pairLength holds two addresses of any length, and rollLine holds that when it is sealed.
const pairLength, rollLine = 95, 168

// A roll lists the open connections in a file, one to a line. It has to outlive only
// a crash of the process, so it is never synced. One with no file lists nothing.
type roll struct {
	file  *os.File
	cover *cover

	mu    sync.Mutex
	size  int64
	blank []int64 // the offsets of lines to use again
}

// open begins the roll at path, and returns the connections that the last one left open.
func (r *roll) open(path string) (stranded []socketPair) {
	text, _ := os.ReadFile(path) // as a rule there is none
	for line := range strings.Lines(string(text)) {
		from, to, _ := strings.Cut(r.cover.reveal(strings.TrimSpace(line)), " ")
		src, _ := netip.ParseAddrPort(from)
		if dst, _ := netip.ParseAddrPort(to); src.IsValid() && dst.IsValid() && src.Addr().Is4() == dst.Addr().Is4() {
			stranded = append(stranded, socketPair{src, dst})
		}
	}
	r.file, _ = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600) // connections work without it
	return stranded
}

// enter lists a connection until erase is called.
func (r *roll) enter(pair socketPair) (erase func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := r.size
	if last := len(r.blank) - 1; last >= 0 {
		at, r.blank = r.blank[last], r.blank[:last]
	} else {
		r.size += rollLine
	}
	r.write(at, r.cover.line(pair))
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.write(at, "")
		r.blank = append(r.blank, at)
	}
}

func (r *roll) write(at int64, text string) {
	if r.file != nil {
		_, _ = r.file.WriteAt(fmt.Appendf(nil, "%-*s\n", rollLine-1, text), at) // as with no file
	}
}

// close leaves the file for the next run if it still lists a connection.
func (r *roll) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil {
		return
	}
	r.file.Close()
	if int64(len(r.blank))*rollLine == r.size {
		os.Remove(r.file.Name())
	}
}

// A cover keeps another machine's sites off this one's disk. A stand-in tells of none. A nil cover hides nothing.
type cover struct {
	aead cipher.AEAD // nil if there is no key
}

func newCover(needed bool, key []byte) *cover {
	if !needed {
		return nil
	}
	c := new(cover)
	if block, err := aes.NewCipher(key); err == nil {
		c.aead, _ = cipher.NewGCMWithRandomNonce(block) // it takes any block of AES
	}
	return c
}

func (c *cover) line(pair socketPair) string {
	plain := pair.src.String() + " " + pair.dst.String()
	switch {
	case c == nil || names.IsStandIn(pair.dst.Addr()):
		return plain
	case c.aead == nil:
		return ""
	}
	return base64.StdEncoding.EncodeToString(c.aead.Seal(nil, nil, fmt.Appendf(nil, "%-*s", pairLength, plain), nil))
}

// reveal undoes line, as far as the key allows.
func (c *cover) reveal(line string) string {
	sealed, err := base64.StdEncoding.DecodeString(line)
	if err != nil || c == nil || c.aead == nil {
		return line
	}
	plain, _ := c.aead.Open(nil, nil, sealed, nil) // another key's entry is empty
	return strings.TrimSpace(string(plain))
}
