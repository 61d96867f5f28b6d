//go:build !linux

package usertcp

import (
	"context"
	"errors"
	"net"
)

// Serve needs Linux.
func Serve(context.Context, Config) error { return errors.New("the TCP helper needs Linux") }

// Adopt needs Linux.
func Adopt(*net.TCPConn, int, Numbering) (*Conn, error) { return nil, ErrNoHelper }

// Watch needs Linux.
func (*Numbering) Watch(*net.TCPConn) (done func()) { return func() {} }

// Learn needs Linux.
func (n Numbering) Learn(*net.TCPConn) Numbering { return n }
