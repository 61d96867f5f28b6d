# UDP flows were refused by an empty exit

**Found by** an independent tester, a model (`power-loss-ends-udp-flows`, `ipv6-datagram-ends-association`).

**How it showed.** After its primary lost power, a client had 300 of its 400 SOCKS associations ended by an empty standby. At an exit with no IPv6, one datagram to an IPv6 address ended an association.

**Cause.** A flow deduced that it was refused from having no port. Flows that waited for the next record of ports spent their account's rate by asking, and a failure to bind looked the same.

**Fix.** `ports.open` says which it is: granted, delayed, throttled, refused or unavailable. Only a refusal reaches the client, and a wait is not charged.
The same fault refused a burst of over 1,024 new flows, and flows in an older process that was waiting for a loan of ports. Those now wait too.

**Cost.** A flow beyond its account's rate holds up to 8 KiB for 3 s, which its charge already covered.

**Tests.** The four in `internal/exit/egress/grant_test.go`.
