# The dial gate

## The problem

The promise is six new connections in any 60 s by the censor's count, not ours. The two differ whenever the censor
sees something as new that we do not, or sees it later than we sent it.

## Dating a dial

A token bucket of six allows twelve in a minute, so the gate keeps dates. Dating by the first packet is wrong when
that packet is lost before the censor: a retransmission up to 10 s later is then the first, and six later dials fall
within a minute of it. We date a dial by its first answer or its time-out. The price is that an unanswered dial holds
its place for 70 s, so an outage gets about five dials a minute.

## Across restarts

The wall clock cannot be used, since stepping it would release dials. The first plan was the kernel's boot id with its
uptime, which needs different code on each system. The id turned out to be needless. If the uptime now is below the
saved one, the machine has rebooted and at least the present uptime has passed. Otherwise at least the difference has,
reboot or not. Either bound errs towards waiting.

A lost count could mean "none" or "six just now". A lock file tells a used folder from a new one, and a used folder
with no count waits a minute. An emptied folder looks new, and making every new client wait a minute was not acceptable.

## Old flows that become new

After sleep, or a blackout in which a NAT changed the address, each of four old UDP flows is new to the censor as soon
as it sends. Three designs, on the virtual clock, on `lossy`:

| Design | Result |
|---|---|
| Keep probing the old flows | After sleep with a new address, flows appeared under 1 s apart in 100 of 100 runs |
| Silence them, and only dial | Safe. A fetch took a median of 7.6 s or 5.1 s after blackouts of 45 s and 295 s |
| Silence all but one scout, counted as a dial | Safe. A median of 0.9 s and 1.1 s |

The scout holds one place in the gate for the whole outage, and probes once a second. It is refunded if the address
turns out unchanged. When the gate has no room for it, the exit's probes in the first 25 s of a silence wake a flow
from outside, which needs no permission.

The scout and the dials have since learned to [take turns](address-changes.md).

Two mistakes were found by the tests. Packets left in a socket's buffer from before a sleep were taken as proof that
the old address still worked. And a scout that had just learned a new address was silenced again before the exit
answered, after which its second pong released the other three.

## The reserve

The design said to keep two dials in reserve once a carrier is proven. On `hostile` that leaves many sessions with
a single carrier when the first relay is burned. In 200 runs of 150 s:

| With no proven spare | Runs with a fetch over 2 s | Worst |
|---|---|---|
| Keep two in reserve | 63 | 51 s |
| Spend them, if this network freezes connections | 10 | 24 s |

We spend them. Most of the ten cannot be helped: of six relays drawn from twelve, of which half freeze, at most one
is good 4% of the time, and when it is burned at 40 s the gate is shut until 60 s. A client that has run before knows
which relays freeze, and does not have this problem.

## The last seconds of a session

A blackout of 295 s ended in expiry in 27 of 60 runs on `hostile`, and 45 of 60 with UDP blocked. Dials were spread
evenly, so the next was often 14 s away, and of the wrong kind or to a burned relay. But a dial just before the deadline
comes after nearly every blackout that can be survived. Two are now kept for the last 6 s, and are of the kind that last worked.

They go to the relays that the client has used *least*. We had always preferred proven relays, and those are just the ones
that a censor has seen and blocked. One that freezes will do, since a resume needs a few kilobytes. No run of the 360 at
295 s now expires, and at 299 s it is 7 in place of 154.

The same preference explained most lock-outs. After a minute's blackout the client went round six burned relays for four
minutes, while six that merely freeze could have brought it new addresses. With the least used first from the third
unanswered dial, hours at 45% loss that ended locked out fell from 5 of 16 to 1.

## The first burn, again

Of 1,600 new clients on `hostile`, 80 stall for about 20 s at the first burn, where 101 did. Chance alone accounts for 64:
six draws hold at most one good relay. We know no cure but knowledge of which relays freeze, which an invite does not carry.

## Single shots

An unanswered dial that repeats itself counts twice if a NAT moves it meanwhile, and the scout held a place as well. That is why a client
had two dials for the first minute of an outage, and so often waited with a gate that looked half empty.

A *single shot* is a dial that is given up after 0.95 s, before its first repeat, and so cannot count twice. Its first flight is sent twice,
to survive loss. An outage begins with three, and later dials are longer only if the gate can afford the doubt and still open within 30 s.
The scout is now just one of the old flows, which probes in the time that the dials leave.

The price falls on TCP, which cannot double its first packet: at 30% loss each way, half of its single shots fail. When UDP is blocked under a
client in its first minute, two quic shots empty the gate, and the tls shots that follow are far apart. Making two of every three later shots tls
(200 seeds) did not cure that, and cost as much elsewhere, so the kinds still alternate:

| p90 | Alternating (shipped) | Two of three tls |
|---|---|---|
| UDP is blocked: stall | 75 s | 67 s |
| 8 of 12 relays are blocked: fetch | 13 s | 16 s |
| After a blackout: first fetch | 4.6 s | 5.7 s |

A fourth quick dial would meet the goal for a mass blocking, but leaves the old flow no place from which to probe. Blackouts are far more common, so we kept three:

| p90, 200 seeds, a later build | Three (shipped) | Four |
|---|---|---|
| 8 of 12 relays are blocked: fetch | 9.2 s | 2.6 s |
| After a blackout: first fetch | 3.5 s | 12.6 s |
| The same, with a new address | 4.8 s | 23 s |

## A reserve where UDP is blocked

A first start on such a network spent two dials on UDP and four on TCP, so a reset of all flows in that minute cost a median of 32 s. The
client now stops at three tls carriers until the gate refills, and the same reset costs 4.1 s. It also remembers the network, and begins with TCP next time.
