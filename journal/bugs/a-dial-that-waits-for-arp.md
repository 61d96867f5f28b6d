# A dial that waits for ARP

**The problem.** The second between dials ran from the moment that the kernel took a dial's first packet. If the gateway was slow to answer ARP, the packet left later, and two flows reached the wire under a second apart.

| Option | Verdict |
|---|---|
| A longer gap | It would slow every start, and ARP can take 3 s. |
| Dating a dial by its answer | It says nothing of a dial that gets none. |
| Reading the table of neighbours | It needs each route's gateway, and netlink. |
| `SIOCOUTQ` | For TCP it counts unacknowledged bytes, so it cannot show where a SYN is. |
| **`SO_MEMINFO`** | A packet is charged to its socket until it has left, over UDP and TCP alike. |

The client now reports a first packet once its socket holds none, or its relay answers, or 3 s have passed. The pilot already made no dial before that report. The usual cost is one system call for each dial.

`TestFlowsStayApartWhenADialWaitsForARP` failed in 13 of 30 runs before, and in none of 30 after. The machine was busy, and both ran at the lowest priority.

The look-up of a NAT64 prefix was at first reported before it was even written. It now hands over its socket in the same way. `TestALookUpHandsOverItsSocketOnceItHasAsked` shows that part; it was not run against a slow gateway.

**What it costs, and what is left.** These follow from the code, and were not measured.

- A gateway that never answers holds the next dial for up to 4 s, even on another uplink.
- Only Linux tells. Other systems behave as before.
- A held dial's repeats are still timed from its write, so the first can leave sooner than the budget expects. That matters only if a NAT changes the address in that very second.
