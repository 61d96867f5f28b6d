# Quiet UDP sockets took every descriptor

**Found by** an independent tester, a model (`tun-direct-udp-takes-descriptors`). Release 0.5 does not have it.

**How it showed.** A client under `--tun` could open 1,024 files. After 935 short-lived UDP sockets to a direct address, further ones got no answer, and direct connections were refused.

**Cause.** The fix for [a busy LAN](a-busy-lan-lost-its-udp.md) raised the device's limit from 256 sockets to 1,536. A direct one keeps a descriptor for two minutes, so those ran out before any socket was displaced.

**Fix.** The limit is at most half of the descriptors, and at least 256. A first attempt displaced a socket whenever the lowest free descriptor was in the upper half. That still grew to 943, since a displaced socket frees a low one only after its successor has opened.

**Cost.** With fewer than 3,072 descriptors, a LAN has fewer sockets, even if they take the tunnel.

**Test.** `TestQuietSocketsLeaveDescriptorsForNewOnes`.
