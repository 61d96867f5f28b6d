# Every user of a burned relay dialled it over TCP

**Found by** a reviewer, a model, who compared the storms of releases 0.4 and 0.5. That reviewer also proposed the fix, and the figures are the reviewer's.

**How it showed.** Half of the dials in the storm's last phase failed, where none had in 0.4.

**Cause.** A relay that has lost UDP leaves tls unrated, [in case only its port is closed](a-closed-udp-port-burns.md). Every client that had blamed it then dialled it over TCP, although a few would do.

**Fix.** For each relay, an exit asks two older and two new sessions, and one more of each every 10 s. It tells the others that tls is blocked too, if all their carriers are quic. Clients need no change.
In eight simulated storms of 300 clients, failed tls dials fell from 527 to 178.

**Cost.** A closed port has fewer chances to be found. Where the port was really closed, none of 16 relays would have moved before or after. Where only the open UDP flows froze, 4 of 8 would have moved, against 1.

**Test.** `TestOnlyAFewOfThoseWhoLostARelayAreToTryItOverTCP`.
