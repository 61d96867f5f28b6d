# Traffic stayed on a second uplink that had the first one's address

**Found by** an independent tester who recorded clients' requests, a model (`uplinks-with-one-address`).

**How it showed.** Two routers leased the machine the same private address. Over a minute after the preferred uplink had come back, the second still carried a quarter of the traffic.

**Cause.** The client matched carriers to uplinks by address alone, so that an uplink keeps its number when the order of preference changes. It took the second uplink's carriers for the first's.

**Fix.** Where an address is shared, the device must match too.

**Cost.** If such uplinks change places, the carriers that were bound to the second count as backups, and are replaced.

**Test.** `TestTwoUplinksWithOneAddressAreToldApart` was seen to fail without the fix.
