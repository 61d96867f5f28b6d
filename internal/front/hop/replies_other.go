//go:build !linux

package hop

import (
	"errors"
	"net/netip"
)

func checkReplies(string, netip.Addr) error { return errors.ErrUnsupported }
