package device

import (
	"os"

	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
)

// Open takes over the descriptor of a utun device.
func Open(fd int) (tun.Device, error) {
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, err
	}
	return tun.CreateTUNFromFile(os.NewFile(uintptr(fd), "utun"), 0)
}
