package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/statefile"
)

// eventLog appends one JSON object a line. Each is one write with no buffer, so
// that a crash loses none and a reader never sees half of one.
type eventLog struct {
	file    *os.File
	logger  *log.Logger
	failing bool
	torn    bool // the file ends with part of a line
}

func openEventLog(ctx context.Context, config Config) (*eventLog, error) {
	if err := statefile.MakeDir(config.StateDir); err != nil { // where the file may be
		return nil, fmt.Errorf("state folder: %w", err)
	}
	path := config.EventsFile
	torn := endsInMidLine(path)
	file, err := openToAppend(ctx, path)
	if err != nil {
		return nil, fmt.Errorf("--events: %w", err)
	}
	return &eventLog{file: file, logger: config.Log, torn: torn}, nil
}

// openToAppend gives up when ctx ends, since a FIFO does not open until it has a reader.
func openToAppend(ctx context.Context, path string) (*os.File, error) {
	var file *os.File
	opened := make(chan error, 1)
	go func() {
		var err error
		file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600) // it names relays
		opened <- err
	}()
	select {
	case err := <-opened:
		return file, err
	case <-ctx.Done():
		return nil, fmt.Errorf("stopped while waiting for a reader of %s", path)
	}
}

func endsInMidLine(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}

// Write takes back a line that it could not write whole. If it cannot, the next
// begins on a line of its own.
func (l *eventLog) Write(line []byte) (int, error) {
	if l.torn {
		if _, err := l.file.WriteString("\n"); err != nil {
			return 0, err
		}
	}
	n, err := l.file.Write(line)
	l.torn = false
	if err != nil && n > 0 {
		end, err := l.file.Seek(0, io.SeekCurrent)
		l.torn = err != nil || l.file.Truncate(end-int64(n)) != nil
	}
	return n, err
}

// lastWrites is how long a reader that has paused can hold up the client's end.
const lastWrites = 3 * time.Second

// hurry makes the writes that are still to come fail, unless they are soon over.
func (l *eventLog) hurry() {
	_ = l.file.SetWriteDeadline(time.Now().Add(lastWrites)) // a regular file has none, and no reader to wait for
}

// add complains once for each run of failures. A full disk is no reason to drop the tunnel.
func (l *eventLog) add(e client.Event) {
	err := json.NewEncoder(l).Encode(e)
	if err != nil && !l.failing {
		l.logger.Printf("events are being lost: %v", err)
	}
	l.failing = err != nil
}
