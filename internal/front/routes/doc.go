// Package routes makes a TUN device on Linux, steers the host's traffic into it,
// and keeps that traffic from leaving by any other way.
//
// The second job is the kill switch. It lives in the kernel and not in the
// process, so it holds after a crash, until [Unblock] or a reboot. It has two
// layers, since other programs flush now the one and now the other.
//
// The first is a routing table whose last resort is "unreachable", and rules
// that lead there. While there is a device, it is that table's better route.
//
//	marked, or DHCP        past these rules
//	to port 53             the table, so that no look-up reaches the local router
//	to a local range       the main table, but not its default route
//	to a guest             the same
//	unmarked               the table
//
// Packets that another program has marked meet a copy of these rules first, ahead of that program's own.
//
// The second is a firewall, for sockets that are bound to a real interface: the
// kernel lets those ignore routes. systemd-resolved's are such. It also covers
// what the machine forwards for its guests, such as containers, and the frames of
// those that are bridged to an uplink or stacked on one.
//
// The machine's owner names its [LANs]. Hosts there, and its containers, are its guests. Every other link is
// an uplink. The function plan works that out from a snapshot of the machine.
//
// While the client runs, a [Guard] puts back whatever is removed from either.
//
// The client's own sockets carry the mark, and pass both. No existing route or
// firewall rule is edited.
package routes

// Device is the name of the TUN device.
const Device = "larchway0"
