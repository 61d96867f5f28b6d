//go:build !linux

package uplink

import (
	"errors"
	"syscall"

	"larchway.example/larchway/internal/dial"
)

// Other systems move the default route by themselves when an uplink leads nowhere.
func otherUplinks() []dial.Route { return nil }

func bindToDevice(syscall.RawConn, string) error { return errors.ErrUnsupported }
