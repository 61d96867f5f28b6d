# Why the client decides who its primary is

## The problem

A primary and a standby cannot tell a dead peer from a broken link. Someone else must say which of them serves, or both
will. A wrong takeover is not harmless either, since it resets every stream.

## The options

**A consensus service.** It would be the only central thing in the fleet, on the path of 5,000 takeovers at once. And it
would answer the wrong question: a primary can be in good standing with it and unreachable through the client's relays.

**The standby promotes itself on silence.** Each partition between exits would then reset all their sessions.

**The client.** Chosen. A session has exactly one, so it needs no agreement, and if it is gone nobody needs an answer. It
raises the epoch, and by echoing a generation it makes a standby count. It still asks the standby whether the primary is
alive, because at 30% loss silence alone proves little. A takeover thus needs two failures to coincide. In nine
partitions between the exits, under load on the lossy network, there was none; nor in six between the primary and relays.

## Whose word on liveness

Gossip already tracks the exits, but it calls a death after 2 to 5 s, and the goal is a working stream 3 s after a kill.
So exits also keep a TCP link to each other, which the copies need anyway. A kill closes it at once; a pause shows as ten
missed heartbeats. Silence is counted in the listener's own heartbeats, so an exit that was itself paused does not wake to
accuse the rest. A new fetch finished 1.8 to 2.4 s after a kill, and 2.5 to 3.2 s after a pause.

## Three holes found on the way

**"Not here" meant two things.** The exit acts on a Hello only at the first data packet. If that packet is lost with its
carrier, the next carrier's Resume finds no session, exactly as after a crash. Starting again is right in the first case,
and repeats requests in the second. Each acceptance now carries a ticket that names the run of the process and the time.
The same run opens the epoch late; any other says "not here", and that is final.

**A late record revived a lost copy.** The first seeded test with repeated messages failed at its 81st seed: the standby
acknowledged offset 27 and restarted, and a stale copy of the generation's first record then gave it offset 26 under the
current generation. TCP would never deliver that record, but the rules should not lean on the transport. Records now name
the run of the standby that they are meant for.

**A drained exit left too promptly.** It went as soon as its last reset was confirmed. The client had not yet said
goodbye, found its primary dead, and took over a session with nothing in it. The exit now waits for goodbyes.
