# A call in its own packets

## The problem

A call of 50 datagrams a second each way made 430 packets on `lossy`: 4% of an exit's payload and 28% of its packets.
Three datagrams made a block, which took about eight repairs in a packet each. Receipts went alone, and were repeated.

## Options

A packet is on time for 150 ms, so the next seven can all help it. The first two rows were only calculated.

| What each packet carries beside its datagram | Symbols a packet | Late at 30% loss |
|---|---|---|
| Copies of the four before (RFC 2198) | 5 | 0.24% |
| Two repairs of an earlier block of three | 3 | about 0.9% |
| A sliding-window code, 2.0 repairs | 3 | 0.54% |
| The same, 2.4 repairs (kept) | 3.4 | 0.28% |

In the kept code a repair covers the sources that have no receipt yet, named by a mask. So on a short route, where
receipts are quick, few sources are combined, and none is resent. The decoder keeps 32 rows in reduced echelon form.

## Results

`larchway lab model --job call --seeds 8 --for 60s --pool NETWORK`, before and after this change alone:

| Network | Packets a second | Wire / payload | On time, % |
|---|---|---|---|
| `clean` | 160 → 102 | 2.10 → 1.80 | 100 → 100 |
| 5% loss | 262 → 110 | 3.57 → 2.43 | 99.94 → 99.95 |
| `lossy` | 430 → 134 | 6.34 → 4.94 | 99.89 → 99.72 |
| `lossy`, 300 ms | 434 → 106 | 6.34 → 4.54 | 99.80 → 99.57 |
| 40% loss | 500 → 144 | 7.67 → 6.36 | 99.82 → 99.51 |
| `lossy`, in bursts of 3 packets | 572 → 298 | 9.2 → 11.0 | 99.48 → 99.74 |
| `lossy`, in fades of 50 ms | 446 → 322 | 8.2 → 10.9 | 93.0 → 96.7 |

Once the client no longer answered data on the path that brought it ([runs](runs.md)), `lossy` took 122.

## Wrong guesses

- **More repairs in each packet cure bursts.** With bursts of three only 96.9% were on time, however full the packets
  were: seven packets are two bursts. There, repair goes in packets of its own between the call's.
- **Receipts can simply ride.** Each end also owed an answer on the path that a packet came by, within 25 ms. The call's
  next packet now takes the path that is owed one. I feared that both ends would lock onto one path, but each of the five
  packets in flight keeps a path of its own, so they stay spread.
