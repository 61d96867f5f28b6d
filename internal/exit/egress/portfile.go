package egress

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/statefile"
)

const (
	// diskPatience is how long a record waits for the disk before the keepers alone will do.
	diskPatience = time.Second
	// After diskTries such waits with no keeper, the disk counts as failed.
	diskTries = 15
)

var errDiskBusy = errors.New("the disk does not finish writing")

// A portFile writes records of ports so that nobody has to wait long for the disk.
type portFile struct {
	// These are for the goroutine of KeepPorts.
	running chan error // gets the outcome of the write that was last begun, until that is taken
	latest  []byte     // what that one writes

	writing sync.Mutex // held during a write, and while lent
	lent    bool       // for the goroutine of the upgrade
	yielded bool       // guarded by writing: the file is now another process's
}

// store returns errDiskBusy after diskPatience. The write goes on, and may be asked for again.
func (f *portFile) store(path string, sealed []byte) error {
	for patience := time.After(diskPatience); ; {
		if f.running == nil {
			outcome := make(chan error, 1)
			f.running, f.latest = outcome, sealed
			go func() { outcome <- f.write(path, sealed) }()
		}
		select {
		case err := <-f.running:
			f.running = nil
			if bytes.Equal(f.latest, sealed) {
				return err
			}
		case <-patience:
			return errDiskBusy
		}
	}
}

// wait returns once no write is under way.
func (f *portFile) wait() {
	if f.running != nil {
		<-f.running //nolint:errcheck // the keepers have its record, or no port of it was used
	}
}

func (f *portFile) write(path string, sealed []byte) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.yielded {
		return nil
	}
	file := append([]byte(portFileHeader), sealed...)
	err := statefile.Write(path, file)
	if err != nil && statefile.WriteInPlace(path, file) == nil {
		return nil
	}
	return err
}
