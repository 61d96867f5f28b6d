package statefile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
)

const (
	logHeader   = "larchway log %d\n"
	checksumLen = len("01234567 ")
)

// A Log is a text file that only grows: a header with the format's version,
// then one entry a line, each after its CRC-32. A last line that lacks both its newline
// and a good checksum is an append that a crash cut short, and does not count.
//
// The caller keeps writers apart.
type Log struct {
	Path    string
	Version int
}

// Read calls each for every entry, oldest first. A missing log is empty.
func (l Log) Read(each func(entry []byte) error) error {
	f, err := os.Open(l.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()

	r := bufio.NewReaderSize(f, 64<<10)
	var version int
	if _, err := fmt.Fscanf(r, logHeader, &version); err != nil {
		return fmt.Errorf("%s:1: %w", l.Path, ErrDamaged)
	}
	if version != l.Version {
		return versionError(l.Path, version, l.Version)
	}
	for n := 2; ; n++ {
		line, err := r.ReadBytes('\n')
		entry, whole := parseLine(line)
		switch {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case err != nil && !whole:
			return nil
		case !whole:
			return fmt.Errorf("%s:%d: %w", l.Path, n, ErrDamaged)
		}
		if err := each(entry); err != nil {
			return fmt.Errorf("%s:%d: %w", l.Path, n, err)
		}
	}
}

func parseLine(line []byte) (entry []byte, whole bool) {
	line = bytes.TrimSuffix(line, []byte("\n"))
	entry = line[min(checksumLen, len(line)):]
	isSummed := func() bool { return bytes.HasPrefix(line, appendChecksum(make([]byte, 0, checksumLen), entry)) }
	if isSummed() {
		return entry, true
	}
	entry = bytes.TrimSuffix(entry, []byte("\r")) // as git or an editor adds on Windows
	return entry, isSummed()
}

// Append adds entries, which must hold no newline. After a crash the log may
// hold only the first few of them, and after an error it holds none.
func (l Log) Append(entries ...[]byte) error {
	f, err := os.OpenFile(l.Path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return l.Replace(entries...)
	} else if err != nil {
		return err
	}
	defer f.Close()

	lines, err := appendLines(nil, entries)
	if err != nil {
		return err
	}
	end, err := endOfLastLine(f)
	if err != nil {
		return err
	}
	rest, err := io.ReadAll(io.NewSectionReader(f, end, math.MaxInt64-end))
	if err != nil {
		return err
	}
	if _, whole := parseLine(rest); whole {
		end, lines = end+int64(len(rest)), append([]byte("\n"), lines...)
	}
	if err := f.Truncate(end); err != nil {
		return err
	}
	if _, err = f.WriteAt(lines, end); err == nil {
		err = f.Sync()
	}
	if err != nil {
		// After a failed sync, the lines could be read and yet not be on the disk.
		_ = f.Truncate(end)
	}
	return err
}

// Replace atomically makes entries the whole log.
func (l Log) Replace(entries ...[]byte) error {
	data, err := appendLines(fmt.Appendf(nil, logHeader, l.Version), entries)
	if err != nil {
		return err
	}
	return Write(l.Path, data)
}

func appendLines(dst []byte, entries [][]byte) ([]byte, error) {
	for _, entry := range entries {
		if bytes.IndexByte(entry, '\n') >= 0 {
			return nil, errors.New("a log entry holds a newline")
		}
		dst = append(append(appendChecksum(dst, entry), entry...), '\n')
	}
	return dst, nil
}

func appendChecksum(dst, entry []byte) []byte {
	var sum [4]byte
	binary.BigEndian.PutUint32(sum[:], crc32.ChecksumIEEE(entry))
	return append(hex.AppendEncode(dst, sum[:]), ' ')
}

func endOfLastLine(f *os.File) (int64, error) {
	end, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	buf := make([]byte, 4096)
	for end > 0 {
		start := max(0, end-int64(len(buf)))
		block := buf[:end-start]
		if _, err := f.ReadAt(block, start); err != nil {
			return 0, err
		}
		if i := bytes.LastIndexByte(block, '\n'); i >= 0 {
			return start + int64(i) + 1, nil
		}
		end = start
	}
	return 0, fmt.Errorf("%s: %w", f.Name(), ErrDamaged)
}
