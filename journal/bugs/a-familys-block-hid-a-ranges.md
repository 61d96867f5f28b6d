# A block of a family hid the block of a range

**Found by** an independent tester of the clients, a model: `family-block-hides-range-block`.

**How it showed.** With `--tunnel-only --block 2001:db8:3::/64`, a name with an address in that range was blocked. Adding `--block ::/0` let it go direct by IPv4.

**Cause.** A block of a whole family says nothing of a host, so every blocked address of that family was discounted, whichever rule had blocked it.

**Fix.** An address is discounted only if no narrower rule blocks it. That costs nothing else.

**Test.** `TestABlockOfAFamilyHidesNoBlockOfARange` was seen to fail without the fix, for a range and for an IPv4 range behind NAT64.
