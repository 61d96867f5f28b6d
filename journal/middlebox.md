# How the middlebox is built, and what it counts

## The problem

Every figure we publish, and two of the five promises, are judged by the
middlebox. It has three users with little in common: a simulator on a virtual
clock, benchmarks that need real TCP to lose real segments, and a demo that may
have no privileges. If each had its own faults, a result in one would say
nothing about the others.

## One engine that returns verdicts

| Option | For | Against |
|---|---|---|
| netem and nftables | fast, well known | root only; no seed, no virtual clock, no per-flow allowance without much scripting; the kernel we tested on has no netem |
| an engine that holds the packets | a fault could hit a packet in mid-queue | each user needs its own way to feed and drain it; a byte stream does not fit |
| an engine that answers "drop" or "deliver at T" | one call a packet; a queue is just the time at which it drains | a packet's fate is fixed on entry |

We built only the third. Its cost is that packets already queued still arrive
after a freeze. The log dates the freeze from the first drop, so the client's
three seconds start before it could know: the error is against us.

Queues that overlap (the link's, a relay's cap, a flow's throttle) are offered
a packet at the same moment, and it leaves when the slowest lets it. Chaining
them would have a throttled flow book the link seconds ahead, and stall its siblings.

## Choices that move the numbers

- **The packet that crosses an allowance.** At first it passed. The first demo
  showed a freeze "after 20.4 KB", beyond the stated range. Half a packet on
  18 KB would have flattered the all-freeze figure by about 3%, so it is now dropped.
- **Dials are counted before loss and blocking**, and a UDP flow is forgotten
  after 30 s without a packet from the client. Both are the harshest reading.
- **Loss comes after the rate limit**, so redundancy costs what it would on a radio link.
- **Bursts can be set in time as well as in packets.** A chain that steps once a
  packet makes a burst on an idle link last for minutes, and gives a sender
  nothing for spreading its repair over time.
- **The log reports results, not causes.** The first version had one event for
  each kind of fault. A checker would then have had to work out how a hold, a
  burn and a blackout overlap, which is to rebuild the engine. Now a flow's
  `flow_frozen` and `flow_thawed` simply alternate.

## Timing and speed

An idle Go program sleeps in whole milliseconds, which is two packets at
20 Mbit/s and would show up in a delay-based rate controller. The delay line
waits on a timerfd, and packets are 0.14 ms late at the median. Plain reads and
writes on TUN devices, with no offloads, carry about 1 Gbit/s. That covers the
fastest link we sweep (500 Mbit/s), so we did not add batching; faster tests use
veth pairs and no middlebox.

## Namespaces with no names

`ip netns add` leaves a mount behind when a test is killed, and names clash when
tests run in parallel. A namespace held only by a descriptor has neither problem,
and children die with their parent by `PR_SET_PDEATHSIG`. Each server has its
own, joined by a router, rather than all sharing one loopback: there an unbound
socket takes its destination as its source address, and would slip through a
partition. Cuts are routing rules and delays a detour through a TUN device, so
no firewall or queueing module is needed.

## Sharding the socket proxy

A tenth of the fleet is 120,000 flows, and a process may be limited to 20,000
descriptors. Splitting by relay is easy, but then no process sees all of a
subscriber's dials. So the shards all bind the same addresses, and a
three-instruction socket filter picks one by source address.
