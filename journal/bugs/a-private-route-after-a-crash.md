# A private route that comes after a crash is dropped

**Found by** an independent tester of the fixes of leaks, a model: `tun-crash-drops-later-route`. **It is open.**

**Cause.** The firewall keeps private addresses off the default route, in case our routing rules are removed. It knows that route only by its gateway, and spares the other routes by a list. After a crash nobody updates the list.

**Tried.** We kept the list only while the client runs. The test below then passed, but after a crash and a flush of the rules, datagrams for private addresses left by the default route in both families.
That is a leak, so it did not land. `TestAPrivatePacketStaysInThoughTheRulesAreFlushedAfterACrash` failed with it, and stays as a guard.

These were not built.

| Option | Against |
|---|---|
| Keep unreachable routes in the main table, as `kill-switch on` does | They would also stop the running client's own packets to private resolvers and direct hosts |
| Ask the routing table from the firewall | nftables has no such look-up for a machine's own packets |
| Tag packets with a realm in our rule for local ranges | IPv6 has no realms, and IPv4 caches one result for routes that share a next hop |

**Test.** `TestAPrivateRouteThatComesAfterACrashIsTaken` is expected to fail. Starting the client, or `kill-switch on`, ends the fault.
