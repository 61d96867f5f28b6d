//go:build !linux

package tcpsock

import (
	"errors"
	"net"
)

// Exact reports whether Progress comes from the peer's acknowledgements.
// On this system a byte counts as acknowledged once the kernel has taken it.
func Exact() bool { return false }

func (c *Stream) kernelState() (state, error) { return c.assumedState(), nil }

// Queued is not known on this system.
func (c *Stream) Queued() uint64 { return 0 }

// Backlog is not known on this system.
func Backlog(*net.TCPListener) int { return 0 }

// LimitUnsent makes Write wait while the kernel holds about n bytes.
func (c *Stream) LimitUnsent(n int) error { return c.SetWriteBuffer(n) }

// WaitReadable returns at once on this system, and Read does the waiting.
func (c *Conn) WaitReadable() error { return nil }

// WaitClosed is not supported on this system, where only a Write notices a
// reset that follows the peer's FIN.
func (c *Conn) WaitClosed() error { return errors.ErrUnsupported }

// SmallSegments does nothing here.
func SmallSegments(*net.TCPListener) {}

func (c *Conn) fixReceive(int) bool { return false }
func (c *Conn) freeReceive()        {}
func (c *Conn) openWindow(int)      {}
