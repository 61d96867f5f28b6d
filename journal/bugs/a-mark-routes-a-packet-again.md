# A packet that a mark routed again left in the clear

**Found by** an independent tester of the clients, a model: `tun-rerouted-mark-leaks` and `tun-marked-private-leaks`.

**How it showed.** A machine's firewall marked its own packets, and a routing rule gave that mark a default route. If the rule came before ours, as one with no priority does when it is added later,
look-ups and all other marked traffic reached the provider while `kill-switch` said `on`. With any priority, packets for the exit's private network did.

**Cause.** The kernel routes a packet again when its mark changes, but the rest of the output hook still sees the first route's interface. That was the device, so our firewall let the packet pass.

**Fix.** The firewall gives the same verdicts again in the postrouting hook, where the interface is the true one (`routes/rerouted_linux.go`). It knows the machine's own packets there by their source.

| Other option, not built | Against |
|---|---|
| Know them by having no incoming interface | Nor has a packet that a bridge switches, or before Linux 5.5 any other. Containers would lose each other's DNS. |
| Ask the kernel whether the source is local | It needs the `nft_fib` module, without which the client could not start. |
| Clear the mark, so that the packet takes the tunnel | The mark may be what keeps another VPN's packets out of that VPN, or may lead to its private hosts. |

**Cost.** Such packets are dropped, and not tunnelled, as those of a marked socket already were. The firewall has about 45 more rules, and its echo needs 120 KB of a socket's buffer where it needed 90.
A socket that is bound to an address which the machine gained a moment ago is judged only by the output hook until the guard's next mend.
A private destination that a mark sends to a gateway which the main table does not use still leaves by it, since that may be another VPN or an office's router.

**Tests.** `TestAPacketThatAMarkRoutesAgainStaysOffTheUplink` was seen to fail without the fix, for both priorities, both families and bound sockets.
`TestAMarkStillLeadsToAnotherVPNsPrivateHosts` and `TestAMarkThatIsSetLateStopsNoCarrier` hold what must still work.
