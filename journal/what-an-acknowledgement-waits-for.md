# Why an acknowledgement waits for the destination

## The problem

An exit's crash must lose no acknowledged byte, and the client frees a byte once it is acknowledged. So where must the
byte be by then?

## The options

**At the primary.** The usual answer, and it breaks the promise outright.

**At the standby too: copy the payload.** This is what the promise seems to ask for, and it does not deliver it. The TCP
connection to the destination dies with the primary. The standby would hold bytes that it has nowhere to write. It could
dial again and replay them, but it cannot know how many the destination already has, so it would repeat a request. The
copy would also carry every upload a second time, hold a window of it in memory, and tell a second machine what was
sent. We did not build it.

**At the destination, with the offset at the standby.** Chosen. A byte is confirmed when the destination's TCP has
acknowledged it, so no crash of ours can lose it. The standby holds only the number. A record is 58 bytes and about 6
for each stream that has moved, and a session has one in flight at a time, so a faster upload makes no more of them.

What the kernel acknowledged is not what the application read. That is all that TCP itself promises, and so all we can.

## What it costs

The worry was latency: two more waits before each acknowledgement. But the exit writes to the destination at once, and
the reply does not wait for the confirm. Only the client's buffer does. On an open link, with the round trip between the
exits set by the lab:

| Between exits | Median fetch | One upload |
|---|---|---|
| 1 ms | 6.4 ms | 1,090 Mbit/s |
| 50 ms | 5.3 ms | 423 Mbit/s |
| 400 ms | 5.5 ms | 57 Mbit/s |

The kernel does not signal acknowledgements, so the exit polls `TCP_INFO`: after 2 ms while they keep coming, backing
off to 500 ms, and not at all once nothing is outstanding.

## What the standby's number adds

Safety needs less of it than we first thought. The client remembers what was confirmed, and that is already a true lower
bound. The copy tightens the bound, and lets a session expire or move with its streams accounted for. Of 24 uploads cut
by a kill or a pause on the lossy network:

- the standby knew more than the client in 7, by up to 58 KB;
- the stated offset was exactly what the destination had read in 20, and below it in 4, by up to 65 KB;
- it was never above.

A reset is not held back for the standby. The offset in it is at the destination already, and it frees nothing that
could be needed again.
