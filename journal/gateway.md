# A gateway for stock apps

## The problem

A trial of the fourth release as a new operator found no way in for an iPhone, a Mac or a television. It also found that a client
with another server in front of it stopped at 2,048 streams, and that neither its status nor its log said why.

## One stack for each device

WireGuard's packets have to end in a network stack, as those of `--tun` do.

| Option | What it needs |
|---|---|
| One stack and one resolver for all, as `--tun` has for a router's guests | Every table must be shared out among devices. Stand-in addresses must be kept from other devices, which `--tun` does by giving real addresses, at a round trip for each new name |
| **A stack and a resolver for each device** | Memory for each. Limits, stand-ins and removal need no new code, and no packet can pass between devices |

Only the second was built. A stack starts with its device's first packet. With 200 busy devices the whole gateway peaked at 175 MB.

`--tun` tells a guest by its packets' hop limit, which a WireGuard device chooses for itself. So the gateway does not use that. A fence round the direct network
refuses every address that is not public or is on one of the machine's subnets, after names have been looked up.

The stack's buffers were sized for an application on the same machine, and grew only past 80 Mbit/s, which a small buffer never reaches across a real first hop. For a remote device they grow past 2 Mbit/s.
That figure is worked out for a round trip of 50 ms, and not measured.

## Fair turns

The exit decides what goes down, so it has to know whose a stream is. One byte after the destination says that. Each class of the schedule has a line for each user, and the lines take turns.
Holding a greedy device back by reading its streams slowly would have needed no change on the wire, but the gateway would have had to guess the link's rate, which the exit's controller knows.

Classes still come before users, so that a short fetch waits for nobody's download. A device that sends many short flights therefore gets more than one that downloads. Datagrams are shared out by flow, as before.

In the model, one download beside another user's eight gets half of the link. Simulated seeds give the same histories as before for a session that is not shared.

## 20,480 streams

Raising the constant would have let one account make an exit remember ten times as many refused streams, which admission does not count. So the limit of 2,048 stays, and the exit adds one for each stream that it has admitted.
A client's own limit follows its `MemoryLimit`, since that setting already says how small the machine is. A phone keeps 2,048.

The model carries 20,000 streams in one session. Real processes were not taken that far, since the test machine allows a process 20,000 open files.
