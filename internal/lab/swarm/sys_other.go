//go:build !linux

package swarm

import (
	"errors"
	"syscall"
)

// A plan is refused on other systems, so these are never called.

func confine(_, _ string, _ syscall.RawConn) error { return errors.ErrUnsupported }

func setRunning(*process, bool) error { return errors.ErrUnsupported }

func sampleMachine() Sample { return nil }

func socketMemory(int) (int64, error) { return 0, errors.ErrUnsupported }
