package routes

import "larchway.example/larchway/internal/dial/uplink"

// LANs names the links that the machine's owner trusts: its LANs, and the links to an office or another VPN.
// The links of containers need no naming.
type LANs = uplink.Names
