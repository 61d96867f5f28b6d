# Keeping a closed flow's datagrams from the next user

## The problem

`P1.datagrams` broke in two of four long swarm storms, and the lab could only say that datagrams were "damaged". Port reuse
at the exit was the suspect: nothing tells a peer that a flow has closed, and the exit gave the port away at once.

## Proving it

The lab now counts an intact datagram of another call apart from a damaged one, and names that call. Either still breaks
the clause. On the old product, with the system's ports cut to 500:

    sysctl net.ipv4.ip_local_port_range="40000 40499"      # in a network namespace
    larchway lab swarm storm --sessions 100 --relays 12 --exits 3 --spares 1 --traffic 25 --visit 30s --chat-gap 0 \
        --ramp 5s --settle 10s --quiet 10s --watch 20s --profile hostile,burn-every=0,penalty=2m

37 calls received 5,892 datagrams of other calls, and none was damaged. For 35 of them the last stray was another client's,
and for 33 it came from a call that its client had left early, so that the origin talked on for ten seconds. Two milder runs, with 2,500
and 1,300 ports, showed nothing: it takes a departure in mid-call and a new flow on that very port.

| Product, one run each | Calls that got strays |
|---|---|
| old | 37 |
| with the rules below | 13 |
| and with ports divided among exits on one address | 0, of 464,142 datagrams |

The middle row was a surprise. A swarm's exits share one address, so when one was killed its ports went to the others,
which knew nothing of their peers. Two exits on one machine would do the same. With so few ports the fixed exit refuses
many flows, and calls were 58 to 69% on time. That is the intended price: a lost datagram is not a wrong one.

## Options

| Option | Verdict |
|---|---|
| Rest a port for a fixed time | A peer can go on for longer than any. |
| Accept only from addresses that the flow has sent to | Breaks peers that learn the port from STUN and send first. And it does nothing when both flows talk to one server, which was the swarm's case. |
| Keep the socket until it is quiet, and no more | One peer that never stops holds a port for ever, and enough of them hold all. |
| Remember each port's former peers, and no more | A popular server is soon a former peer of every port, and only listening can tell that it has stopped. |
| The last two together (kept) | Each covers the other's gap. |

Former peers are a Bloom filter of 64 bytes a port. It errs only by shutting out a stranger, never by forgetting. It names nobody,
and is not stored: the file that outlives a crash has one bit a port, and the next run listens to those ports before it uses them.

Ports are charged to an account from opening until they are quiet. We first meant to charge only the watched ones, and to drop the oldest when
there were too many. Under steady overload that drops every one just before its time, and soon no port can reach the popular server.

## What is left

- A peer that is silent for over 35 s and then sends again can reach a flow that has itself sent to that very address and port.
  That takes four draws in a row of ports that have all known the peer. No NAT can tell such a datagram from a reply.
- A session that has used up its account's ports takes back its own after one quiet second, so it may get its own earlier flow's datagram.
- Closed flows to one server can come at the number of ports over 35 s: about 600 a second with Linux's default range.

## Two names for one address

Replies bore whichever name had been looked up last. Labelling them with the bare address would be true, but a device's
stand-in addresses need the name. So a second name for the same address and port gets a second socket, and every label is exact.

## Sends that waited

A send waited up to 10 ms for room, on a goroutine that read other users' packets too. Datagrams for a neighbour that does not answer
fill a socket for 3 s. Sends now drop instead, and since [the loop](run-to-completion.md) no call on a destination's socket can wait.

## A late reply doubled the watch

A watched port was read only when its 35 s were up. A reply that had been under way as the flow closed was then taken for news, and the port
stayed for 70 s. The test of ten thousand aborted flows showed some 40 such descriptors, but at first only now and then: the proxy was listing every
socket on the machine to find an association's owner, which slowed that test fourfold and hid the race. With that mended it failed three times of three. Ports are now
also read a second or two after they close.

## A power cut that was too short

The file of ports was not synced, on the guess that a machine which loses power stays away for longer than any peer goes on sending. The independent
check cut the power of every exit and had them back in 5 s. Ten seconds later one user received 3 late replies meant for another. The file is now synced
within 0.1 s of a change. Syncing before a port's first datagram would close that last gap, but would put a disk in the way of every call and look-up.
An exit that comes back at once with an old or empty disk has the same gap, for 35 s; refusing UDP for that long after every start was judged worse.
