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
func Adopt(*net.TCPConn, int) (*Conn, error) { return nil, ErrNoHelper }
