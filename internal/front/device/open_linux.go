package device

import "golang.zx2c4.com/wireguard/tun"

// Open takes over the descriptor of a TUN device.
func Open(fd int) (tun.Device, error) {
	// The monitored kind needs netlink, which Android denies to apps.
	dev, _, err := tun.CreateUnmonitoredTUNFromFD(fd)
	return dev, err
}
