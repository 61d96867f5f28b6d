# Sessions stayed with an exit whose trunks carried almost nothing

**Found by** an independent tester, a model (`bad-trunks-never-fail-over`).

**How it showed.** The way from one exit to the relays dropped datagrams of over 1,200 bytes, or 90% of all. Every fetch stood for as long as that lasted. The client said `connected`, and `fleet status` said `ok`.

**Cause.** A relay takes any datagram for an answer, and a client takes any packet for delivery.

| Option | Verdict |
|---|---|
| Move a session whose paths all lose their large packets | The exit cannot tell its trunks from the client's own link, and the open streams would stand on. |
| Make every pong full size | It finds the limit on size, but at 90% loss the trunk would flap. |
| Have the relay judge by its own probes | It would take an exit that is short of CPU for a bad path. Only the exit knows that. |
| **The exit probes, and falls silent on a trunk that fails** | Kept, and the only one built. Relays and clients then act as in a partition, which they already handle. |

**Fix.** An exit sends one full-size probe every 10 s on each trunk in use, which the relay echoes. After a miss it sends eight a second. If a fifth or less come back in five seconds, it sends nothing else on that trunk until five of one second's do (`trunk/probe.go`).

**Cost.** A trunk in use carries 125 more bytes a second each way. The fault takes up to 16 s to find, and streams stand for that long. A trunk to a relay of release 0.5 is not probed. One that loses under 80% is kept.

**Tests.** `TestATrunkThatDropsLongDatagramsIsDown`, `TestOnlyATrunkThatLosesNearlyAllIsUnfit`.
