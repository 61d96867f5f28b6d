//go:build !linux

package sockets

// Keep does nothing where no other process can have the sockets.
func (s *Set) Keep() error { return nil }
