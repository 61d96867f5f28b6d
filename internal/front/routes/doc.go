// Package routes makes a TUN device on Linux and steers the host's traffic into
// it. It never edits an existing route. It adds a table whose default route is
// the device, and three rules for each of IPv4 and IPv6:
//
//	unmarked, to port 53   the device, so that no look-up reaches the local router
//	anything               the main table, but not its default route: the local network
//	unmarked               the device
//
// The client's own sockets carry the mark, and fall through to the main table.
// The rules stay while the session waits, so nothing leaks during an outage.
// If the process is killed, the device and its routes vanish and the rules
// match nothing; the next start removes them.
package routes

// Device is the name of the TUN device.
const Device = "larchway0"
