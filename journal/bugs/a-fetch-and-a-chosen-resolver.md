# A short address was never fetched beside a chosen resolver

**Found by** an independent tester, a model. Release 0.5 has neither fault. In both, systemd-resolved sent all names to an encrypting forwarder on the machine.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `resolved-encrypted-lookup-bypassed` | The provider's resolver, which the user had shut out, was told the address's name. If it dropped that, the client never connected. | To count its flows, the fetch asked the servers in systemd-resolved's list. That list ignores `~.`, TLS and other ports. | It asks the servers that claim all names, or systemd-resolved itself if that uses TLS. |
| `tun-encrypted-resolver-never-fetches` | With `--tun`, the machine stayed offline for good. | The fetch asked only that forwarder, whose own connection waited for the tunnel. Advice by DNS and the NAT64 look-up took the same way. | If every chosen server is on the machine, the client's own look-ups go to the network's first, as in release 0.5. Direct names still do not. |

**Cost.** A fetch runs `resolvectl` three times. The client cannot count the flows of a systemd-resolved that uses TLS, just as it cannot those of another forwarder.
In the second case the provider's resolver learns the address's name, which the fetch's TLS hello shows too.

**Tests.** `TestAFetchAsksOnlyTheResolverThatTheUserChose`, `TestTheClientsOwnLookUpsDoNotWaitForAForwarderThatNeedsTheTunnel`.
