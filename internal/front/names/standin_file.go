package names

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"larchway.example/larchway/internal/base/statefile"
)

const (
	maxLines = 2 * maxNames
	padTo    = 96 // bytes of address and name, which few exceed
)

// A standInFile lets stand-ins outlast a restart. Its lines are
//
//	seed SEED
//	days DAYS             when each usual address was last used
//	COUNT SEALED ADDRESS  the spare addresses issued so far, "ADDRESS NAME" under the key, and the address again
//	COUNT SEALED          as an earlier release wrote them
//	ADDRESS NAME          likewise
//
// The names are a browsing history, and are lost with the key. The rest is not,
// so an old address is not given out again even then.
type standInFile struct {
	path  string
	aead  cipher.AEAD
	out   *os.File
	lines int
}

// keepIn takes over the stand-ins that an earlier run left in a file, and adds new ones to it.
func (t *standIns) keepIn(path string, key []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	aead, err := chacha20poly1305.NewX(key)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	t.file = &standInFile{path: path, aead: aead}
	for line := range strings.Lines(string(text)) {
		if line, whole := strings.CutSuffix(line, "\n"); whole {
			t.readLocked(line)
		}
	}
	if err = t.rewriteLocked(); err != nil {
		t.abandonLocked()
	}
	return err
}

func (t *standIns) readLocked(line string) {
	first, rest, _ := strings.Cut(line, " ")
	switch first {
	case "seed":
		t.seed = []byte(rest)
		return
	case "days":
		days, _ := base64.RawStdEncoding.DecodeString(rest)
		for i := range min(len(days)/2, len(t.lastUsedLocked())) {
			t.lastUsed[i] = binary.BigEndian.Uint16(days[2*i:])
			if t.lastUsed[i] == inUse {
				t.lastUsed[i] = today() // until its own line is read
			}
		}
		return
	}
	if issued, err := strconv.ParseUint(first, 10, 32); err == nil {
		sealed, plain, _ := strings.Cut(rest, " ")
		if addr, err := netip.ParseAddr(plain); err == nil {
			t.forgetLocked(t.byAddr[addr])
			t.markLocked(addr, today())
		}
		t.issued = uint32(issued)
		first, rest, _ = strings.Cut(t.file.open(sealed), " ")
	}
	if addr, err := netip.ParseAddr(first); err == nil && rest != "" {
		t.putLocked(addr, rest)
	}
}

func (t *standIns) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.place.wait()
	if t.file != nil {
		t.file.out.Close()
		t.file = nil
	}
}

// recordLocked adds a line for a stand-in, if there is a file.
func (t *standIns) recordLocked(s *standIn) {
	if t.file == nil {
		return
	}
	err := t.file.write(t.file.out, t.issued, s)
	if err == nil && t.file.lines > maxLines {
		err = t.rewriteLocked()
	}
	if err != nil {
		t.abandonLocked()
	}
}

// abandonLocked removes a file whose count has fallen behind, and would give addresses out twice.
func (t *standIns) abandonLocked() {
	t.file.out.Close()
	_ = os.Remove(t.file.path)
	t.file = nil
}

// rewriteLocked drops the forgotten names from the file.
func (t *standIns) rewriteLocked() (err error) {
	f := t.file
	f.out.Close() // Windows will not replace a file that is open
	f.lines = 0
	days := make([]byte, 0, 2*len(t.lastUsedLocked()))
	for _, day := range t.lastUsed {
		days = binary.BigEndian.AppendUint16(days, day)
	}
	var text bytes.Buffer
	fmt.Fprintf(&text, "seed %s\n%d \ndays %s\n", t.seedLocked(), t.issued, base64.RawStdEncoding.EncodeToString(days))
	for e := t.used.Front(); e != nil; e = e.Next() {
		_ = f.write(&text, t.issued, e.Value.(*standIn))
	}
	if err := statefile.Write(f.path, text.Bytes()); err != nil {
		return err
	}
	f.out, err = os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (f *standInFile) write(w io.Writer, issued uint32, s *standIn) error {
	plain := fmt.Appendf(nil, "%v %s", s.addr, s.name)
	plain = append(plain, make([]byte, padTo-len(plain)%padTo)...)
	nonce := make([]byte, f.aead.NonceSize())
	_, _ = rand.Read(nonce)
	f.lines++
	s.line = f.lines
	_, err := fmt.Fprintln(w, issued, base64.RawStdEncoding.EncodeToString(f.aead.Seal(nonce, nonce, plain, nil)), s.addr)
	return err
}

// open returns what write sealed, or "" if that was under another key.
func (f *standInFile) open(text string) string {
	sealed, err := base64.RawStdEncoding.DecodeString(text)
	if err != nil || len(sealed) < f.aead.NonceSize() {
		return ""
	}
	plain, _ := f.aead.Open(nil, sealed[:f.aead.NonceSize()], sealed[f.aead.NonceSize():], nil)
	return string(bytes.TrimRight(plain, "\x00"))
}
