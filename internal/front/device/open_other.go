//go:build !linux && !darwin

package device

import (
	"errors"

	"golang.zx2c4.com/wireguard/tun"
)

// Open always fails on this system.
func Open(fd int) (tun.Device, error) {
	return nil, errors.New("TUN descriptors work only on Linux, Android, macOS and iOS")
}
