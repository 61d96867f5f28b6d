package device

import (
	"bufio"
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	maxLines = 2 * maxNames
	padTo    = 96 // bytes of address and name, which few exceed
)

// A standInFile lets stand-ins outlast a restart. Its lines are
//
//	seed SEED
//	COUNT SEALED     the addresses issued so far, and "ADDRESS NAME" under the key
//	ADDRESS NAME     as earlier versions wrote them
//
// The names are a browsing history, and are lost with the key. The seed and the
// count are not, so an old address is not given out again even then.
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
	if first == "seed" {
		t.seed = []byte(rest)
		return
	}
	if issued, err := strconv.ParseUint(first, 10, 32); err == nil {
		t.issued = uint32(issued)
		first, rest, _ = strings.Cut(t.file.open(rest), " ")
	}
	if addr, err := netip.ParseAddr(first); err == nil && rest != "" {
		t.putLocked(addr, rest)
	}
}

func (t *standIns) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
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
func (t *standIns) rewriteLocked() error {
	f := t.file
	out, err := os.OpenFile(f.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	f.out.Close()
	f.out, f.lines = out, 0
	w := bufio.NewWriter(out) // it keeps the first error
	fmt.Fprintf(w, "seed %s\n%d \n", t.seedLocked(), t.issued)
	for e := t.used.Front(); e != nil; e = e.Next() {
		_ = f.write(w, t.issued, e.Value.(*standIn))
	}
	if err := w.Flush(); err != nil {
		return errors.Join(err, os.Remove(out.Name()))
	}
	return os.Rename(out.Name(), f.path)
}

func (f *standInFile) write(w io.Writer, issued uint32, s *standIn) error {
	plain := fmt.Appendf(nil, "%v %s", s.addr, s.name)
	plain = append(plain, make([]byte, padTo-len(plain)%padTo)...)
	nonce := make([]byte, f.aead.NonceSize())
	_, _ = rand.Read(nonce)
	f.lines++
	s.line = f.lines
	_, err := fmt.Fprintln(w, issued, base64.RawStdEncoding.EncodeToString(f.aead.Seal(nonce, nonce, plain, nil)))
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
