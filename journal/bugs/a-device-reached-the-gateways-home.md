# A device reached the gateway's router and neighbours

**Found by** two independent testers, both models: `gateway-device-reaches-neighbour`, `gateway-device-reaches-own-public-address` and `gateway-reaches-router-by-public-address`.

**How it showed.** With a direct rule or `--domestic`, a remote device opened the router's admin page at its public address, and reached a firewalled host on the LAN by IPv6.

**Cause.** The fence knew only the prefixes of the machine's addresses, and had a short list of special ranges of its own.

**Fix.** It reads the kernel's routes and the devices' endpoints, and [probes how far each destination is](../gateway-fence.md). In doubt the traffic takes the tunnel.
The one list in `base/dest` also closes Azure's host address, 192.0.0.0/24 and 6to4, and an address that a network's own NAT64 would turn into a private one takes the tunnel.
The Windows app now takes a one-word name in 100.64.0.0/10 for a local one.

**Cost.** A device's first direct connection to an address and port waits for up to 30 ms and a round trip, or 2.5 s if nothing answers. Each device's entry in `gateway.json` gains its endpoint.

**Tests.** `internal/front/gateway/fence_linux_test.go`, `TestEveryEndpointThatADeviceWasGivenIsTheHomes`, `internal/front/direct_clear_test.go`, `TestClasses`.
