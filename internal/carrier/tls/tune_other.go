//go:build !linux

package tls

import "syscall"

// tune does nothing here: the options that help under loss are Linux's.
func tune(syscall.RawConn) {}
