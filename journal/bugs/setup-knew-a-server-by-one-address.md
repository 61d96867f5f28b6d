# `setup` took an address for a server

**Found by** an independent tester of the operator's tools, a model: `setup-refuses-moved-relay` and `setup-copies-keys-to-second-server`.

`setup` took the nodes at a server's public address, and only those, for that server's.

| How it showed | Fix | Test |
|---|---|---|
| Once the relay had moved to the machine's second address, no `--addr` was accepted, so the server could not be upgraded. | A node is also the server's if the server has its file and its address. | `TestAServerIsStillKnownAfterItsRelayHasMovedToItsOtherAddress` |
| A blank server with another's public address, as behind a shared NAT, was given that one's keys. | A server with no nodes is refused while a node at its address runs. | `TestAServerGetsNoKeysOfAnotherWithItsAddress` |

Both tests fail without their fixes.

If the first server is down just then, the second looks exactly like the first with a new disk, and gets its nodes.
