# Relays are assigned by a keyed hash, and lists are merged

**The problem.** A censor with one invite should learn few relays, and no more by waiting or by lying.
Yet 1.5 million accounts must get a replacement when a relay goes, from whichever exit they are on.

**Options.** A table of assignments could isolate a suspect account, but it is 36 MB that every exit must
hold and agree on. Fixed groups of twelve need no table, but one bad invite then burns every relay of
its whole group. Rendezvous hashing needs no table and gives each account a different set: with 400
relays, two accounts share 0.36 on average, so burning one account's twelve costs another almost nothing.
The price is that each invite reveals new relays: 100 invites reveal 95% of 400. Pools are the only
answer to that here.

**The hash.** An HMAC for each pair of account and relay would be 600 million for a full issue. Each id
is hashed once under the key, and pairs are scored by an integer mixer. The mixer is not cryptographic,
but both of its inputs are secret and a client sees only which twelve won. Over 20,000 accounts every
one of 400 relays gets within 20% of its share. Issuing 1.5 million invites took 53 s on four cores.

**Merging.** At first a client was to replace its list with the exit's. But exits learn of relays as they
announce themselves, so in a network's first seconds an exit may know three of twelve, and would have
taken nine from the client. Now an entry goes only when a signed record retires it or twelve others
are offered, and changes only for a higher revision.

**Reports.** Clients say which relays failed, and that changes no list, or a censor would collect relays
by complaint. For the operator, exits count reports in 256-bit sketches: one account sets one bit
however often it reports, and the bits do not say who it was.
