//go:build !linux

package udpio

import "syscall"

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.udp.SyscallConn() }

// Pause does nothing here, where no loop reads a socket.
func (c *Conn) Pause(bool) {}
