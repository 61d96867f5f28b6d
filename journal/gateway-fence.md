# Keeping a gateway's devices out of its home

## The problem

A direct connection is the gateway's own, so the home's router and hosts trust it. The fence refused private addresses and the prefixes of the machine's interfaces.
Testers passed it in two ways: to a neighbour whose IPv6 prefix was only a route, and to the router's admin page at its public address.
The first needs the kernel's routes. The second is harder, since that address is on no interface, changes, and need not be known to anybody at home.

## Options for the router's address

Only the chosen rows were built. The others were ruled out on paper.

| Option | Why it is or is not enough |
|---|---|
| Narrow the promise | The hole would stay |
| **The `--address` of each device** | It is cheap, and covers a router that forwards every port to some host. But it may be stale, private, or a forwarder's |
| The address that a relay sees | It needs a new message, and is unknown in an outage, just after a change, and on a second uplink |
| Ask the router by UPnP or NAT-PMP | Many have those off |
| A probe with a hop limit of 1, trusting only "time exceeded" | Linux sends six of those and then one a second, so most of a page's hosts would be tunnelled |
| The same, trusting silence | One lost packet would open the router, and a device can try for ever |
| A filter on the real connection that drops unforwarded packets | It does nothing for a datagram, and gives a hang where the tunnel would work |
| **Short SYNs, and then a filtered one** | Either gives proof. Silence is doubt, and takes the tunnel |

## How the probes work

Two SYNs leave with a hop limit that ends at the home's last router, one for the destination's port and one for port 9. A router answers for its own address whatever the limit, so any answer means that the destination is at home.
Port 9 is there for a port that the router forwards back into the LAN. If the first SYN expires, the destination is outside.
If nothing has come in 30 ms, a third SYN leaves with the usual limit, from a socket whose filter drops each packet that has not crossed all the home's routers. An answer to that is proof too.

A firewall's rejection fails a connection just as an expiry does. The first version took one for the other, which left open the UDP services of a router that rejects TCP. On Linux a probe now reads the ICMP message itself.

On Linux a probe also holds back its last acknowledgement and ends with a reset. Otherwise it would use up a server that accepts once, such as FTP's for data.

A modem in front of a router, or a container's host, puts the public address two or three hops away. Counting two for everybody would tunnel a site that really is that near, as in the lab.
So the gateway counts the leading routers that have private addresses. It stops at three, since many providers number their own routers so.
It cannot trace towards the destination for that, because the trace would end at the very router in question. It uses a documentation address, which is nobody's.

Each device has its own findings, because a connection that needs no probe would show that another device had been there. A datagram waits for its verdict apart from the socket's other peers.

## What is left

An outer router that sends no ICMP is not counted, so only the `--address` keeps devices from it.

## One classifier

`base/dest` now has the ranges that the exit, the fence, the rules, the resolver, the routes and the Windows app each listed. The fence passes documentation and benchmarking ranges, which the exit refuses, because only a test network routes them.
