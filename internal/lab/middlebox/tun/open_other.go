//go:build !linux

package tun

import "errors"

// Open always fails on this system.
func Open(string) (Device, error) {
	return nil, errors.New("the packet-level middlebox needs Linux")
}
