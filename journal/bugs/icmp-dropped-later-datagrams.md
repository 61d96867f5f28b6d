# An ICMP error dropped later datagrams

**Found by** an independent reviewer, a model, by reading the code against udp(7).

**How it showed.** After a firewall's ICMP answer to one datagram, the next run of up to 64 was not sent.

**Cause.** A connected socket reports the error at its next call, in place of sending. Only a closed port was retried.

**Fix.** Any error but a full buffer gets one more try. An error of our own repeats, and is reported as before.

**Test.** `TestAFirewallsWordOnAnEarlierDatagramDropsNoLaterOne`.
