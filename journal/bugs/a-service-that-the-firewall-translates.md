# `--tun` dropped connections to a local cluster's services

**Found by** an independent tester of the clients, a model: `tun-drops-translated-local-service`.

**How it showed.** The machine's firewall translated a service's address to a container's, as k3s does. Connections to the service timed out while the client ran.

**Cause.** The service's address has no route, so its first route was the device. The output hook [goes on showing that route](a-mark-routes-a-packet-again.md), and we took the packet for one whose link is down.
The socket also keeps the device's address, to which we let only the device reply.

**Fix.** That check is now made in the postrouting hook. A reply from a private address may reach the device's address if the kernel has translated its flow's destination.

**Cost.** Unless the firewall also masquerades, the host that a service leads to sees the device's address.

**Test.** `TestAServiceThatTheFirewallTranslatesToAContainerIsReached` was seen to fail without the fix.
