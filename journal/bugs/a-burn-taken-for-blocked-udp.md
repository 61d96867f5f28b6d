# A burned relay was reported as a fault of UDP

**How it showed.** `fleet status` called a relay `no-quic` and pointed to its firewall, while a note below said that it was burned. And a client with ten of its twelve relays burned said that its network blocks UDP, which it did not.

**Cause.** A relay that nobody has reached leaves tls unrated, [so that clients try it](a-closed-udp-port-burns.md). If none reports on that, the relay still decides that it is burned, but the survey went on reading "unrated" as "only UDP".
The client blames UDP after two unanswered dials with no working UDP carrier. That is a fair guess for choosing the next dial, but the status gave it as a fact.

**Fix.** The survey takes the relay's own verdict over `no-quic` and `unreported`. Until there is one, its note names both causes. So does the client's status.
The client could tell the two apart only by dialling one relay in both ways, and it has too few dials to spend one on a message.

**Tests.** `TestABurnedRelayThatNobodyEverReachedLooksBurned` and `TestTheStatusDoesNotBlameTheNetworkForBurnedRelays` were seen to fail without the fix.
