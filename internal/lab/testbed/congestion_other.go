//go:build !linux

package testbed

import (
	"errors"
	"syscall"
)

func congestionControl(string) func(_, _ string, c syscall.RawConn) error {
	return func(string, string, syscall.RawConn) error { return errors.ErrUnsupported }
}

func transparent(name string) func(_, _ string, c syscall.RawConn) error {
	return congestionControl(name)
}
