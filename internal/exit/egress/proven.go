package egress

import "larchway.example/larchway/internal/sys/tcpsock"

// Progress hides the Stream's own, which on some systems counts bytes that only this
// kernel has. What an exit learns here it confirms to the client.
func (s *socket) Progress() (tcpsock.Progress, error) { return s.Proven() }

// SetWriteBuffer keeps to a size with which Progress works.
func (s *socket) SetWriteBuffer(n int) error { return s.SetProvableWriteBuffer(n) }
