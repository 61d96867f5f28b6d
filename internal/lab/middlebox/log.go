package middlebox

import (
	"bufio"
	"cmp"
	"encoding/json"
	"os"
)

// A LogFile writes events as JSON lines. It is not safe for concurrent use,
// and as a Box's log it need not be. A nil one discards them.
type LogFile struct {
	file *os.File
	buf  *bufio.Writer
}

// CreateLog replaces the file at path. Given an empty path it returns nil.
func CreateLog(path string) (*LogFile, error) {
	if path == "" {
		return nil, nil
	}
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &LogFile{f, bufio.NewWriter(f)}, nil
}

// Add writes one event, at once, for whoever follows the file. Close reports any failure.
func (l *LogFile) Add(ev Event) {
	if l != nil && json.NewEncoder(l.buf).Encode(ev) == nil {
		l.buf.Flush()
	}
}

// Close returns the first error in writing the log.
func (l *LogFile) Close() error {
	if l == nil {
		return nil
	}
	return cmp.Or(l.buf.Flush(), l.file.Close())
}
