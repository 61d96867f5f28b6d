package daemon

import (
	"encoding/json"
	"fmt"
	"log"
	"os"

	"larchway.example/larchway/client"
)

// eventLog appends one JSON object a line. Each is one write with no buffer, so
// that a crash loses none and a reader never sees half of one.
type eventLog struct {
	file    *os.File
	logger  *log.Logger
	failing bool
}

func openEventLog(path string, logger *log.Logger) (*eventLog, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600) // it names relays
	if err != nil {
		return nil, fmt.Errorf("--events: %w", err)
	}
	return &eventLog{file: file, logger: logger}, nil
}

// add complains once for each run of failures. A full disk is no reason to drop the tunnel.
func (l *eventLog) add(e client.Event) {
	err := json.NewEncoder(l.file).Encode(e)
	if err != nil && !l.failing {
		l.logger.Printf("events are being lost: %v", err)
	}
	l.failing = err != nil
}
