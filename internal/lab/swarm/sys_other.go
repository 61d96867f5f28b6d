//go:build !linux

package swarm

import "errors"

// A plan is refused on other systems, so these are never called.

func sampleMachine() Sample { return nil }

func socketMemory(int) (int64, error) { return 0, errors.ErrUnsupported }
