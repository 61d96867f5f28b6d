//go:build !linux

package tls

import (
	"syscall"
	"time"
)

// Other systems have none of Linux's options, so their TCP is left as it is.

func tune(syscall.RawConn)                         {}
func limitRate(syscall.RawConn, float64)           {}
func limitPatience(syscall.RawConn, time.Duration) {}
func undoBackoff(syscall.RawConn)                  {}
func inspect(syscall.RawConn) (reading, bool)      { return reading{}, false }
func restartBBR(syscall.RawConn, bool) bool        { return false }

func settled(syscall.RawConn) bool { return true }

// These find a narrow path by themselves.

func limitSegments(syscall.RawConn)          {}
func losesFullSegments(syscall.RawConn) bool { return false }

func writePieces(s *socket, b []byte, _ int) (int, error) { return s.Conn.Write(b) }
