# With UDP blocked: govern the kernel's TCP, or replace it

All figures are from `larchway lab bench`, at 20 Mbit/s and a 100 ms round trip, on a machine whose load was between 30 and 250. Those without
a range are single runs of 30 to 60 s, and differ by a fifth or more from run to run. The current figures are in [the figures of d55d350](figures-of-d55d350.md).

## The problem

The first version striped everything over all tls carriers, with a window of three round trips each.

| Scenario | First version | VLESS over TLS |
|---|---|---|
| 10% loss, with a download: fetch p50 and p99 | 2.3 s, 6.4 s | 1.0 s, 6.7 s |
| 30% loss: a download over four carriers, and over one | 3.7 and 0.44 Mbit/s | 0.12 |
| 30% loss, the main job: fetch p50, and pages that failed | 9.5 s, 92% | 4.1 s, 42% |

The checker also found streams that got nothing for 5 to 14 s beside a live carrier. We asked whether it read the promise too
strictly, and it did not: by its records a carrier was up and untouched throughout. Timeouts grew with TCP's stalls and had no cap, a stalled carrier was given more
data whenever its packets were presumed lost, and resends could land behind the same hole. The checker was left as it was.

## What the kernel alone can do

BBR probes at 1.25 times the rate that it last saw delivered. With 30% lost that delivers 0.875 times as much, so its estimate only falls.
In start-up it sends 2.89 times the estimate, and it leaves start-up only on rounds in which the application had more to send. So a writer that paces
itself keeps it there, and choosing Reno and then BBR again puts it back when it does leave. Both need no privilege. That makes the carrier's
*governor* the congestion control, with `TCP_INFO` as its senses. One connection then fills the link for seconds at a time.

Pacing from the session's own controller was not built. That controller steers by one-way delay, and behind a TCP hole hardly a packet shows the true delay.
A congestion control in BPF was not built either, since it is global to the machine and needs privileges.

The governor was tuned against a small model of a link, which is now its test. The figure is bytes offered to a policer over bytes passed.

| Design | One connection | Four |
|---|---|---|
| Pace only new data | 1.9 | |
| Pace resends too; dip to 60% every 5 s to learn the link's own loss | 1.04 to 1.09 | 1.4 to 1.9 |
| Believe a dip only after two cuts in vain | 1.03 to 1.09 | 1.8 to 2.5 |
| Dip to 35% every 3 s, and grow slowly after a cut for loss (chosen) | 1.05 or less | 1.13 or less |

A session's four governors sit at four relays, and one's dip is filled by the others. They could dip together at times derived from the client's address,
but a censor could compute those times too. On the real kernel one policer run in six still sent 57% too much.

## A sender of our own

Commit 08afa01 has it, and 81249a2 removes it. After the upgrade, the relay read the connection's state with `TCP_REPAIR`, made the kernel's socket deaf, and went on
from a raw socket. It had selective acknowledgements and time-based resending, no congestion window, and the same governor. The client was unchanged. We wrote
a sender instead of using gVisor's, whose congestion control is Reno or CUBIC. With `LARCHWAY_OWN_TCP=copies` it also sent
every segment of a quiet carrier twice, which no socket option can ask for.

At 30% loss, three seeds of 60 s, all from that commit:

| | Governed kernel | Own sender | Own, with copies |
|---|---|---|---|
| Download, Mbit/s | 9.3 (9.2 to 9.6) | 10.3 (10.1 to 10.4) | 10.6 (9.3 to 10.6) |
| A fetch a second: p50 and p99, ms | 585, 1,848 | 476, 1,065 | 326, 935 |
| Main job: fetch p50 and p99, ms | 1,610, 4,057 | 1,467, 2,630 | 1,026, 2,079 |
| Main job: page p50, ms | 5,836 | 4,475 | 3,502 |
| Main job: call on time, down | 26% | 18% | 56% |

It is the faster of the two: by a tenth on a download, and with copies it nearly halves the waits. It was removed all the same.

- The goal was 7 Mbit/s, and the kernel passes that with no privilege, on IPv6, and for uploads.
- It needs `CAP_NET_RAW` and `CAP_NET_ADMIN` in the one process that strangers can reach.
- The connection changes its TCP behaviour just after the upgrade, and identical segments back to back are a signature that costs a censor one comparison.
- The experiment lacked IPv6, checksum checks, window probes, an orderly close and any bound on segments that arrive early, and it used a raw socket for each carrier.

If calls over TCP ever matter more than the disguise, start from that commit.

## The session's window

A carrier with holes delivers nothing for half a second, and then 700 packets.

| The window follows | Result at 30% loss |
|---|---|
| The rate in half a window's time, up at once | Bursts fed back: 4 MB windows, 2.1 wire bytes a payload byte, and stalls of 3.6 s |
| The quickest round trip of a round, as Vegas does | Too small here (3.9 Mbit/s; 0.7 on one carrier), and up to 8 MB at 10% loss |
| The rate over whole rounds, times a span that allows for stalls (chosen) | 9 Mbit/s |
| The same, paced | 7.8 (6.3 to 8.2), and 1.3 on one carrier |

We guessed that one carrier was slow because its window left in bursts, and the last row shows that we were wrong. Receipts were waiting on the thin uplink, and the window took that for
a queue. Allowing for it took one carrier from 1.8 to between 2.5 and 6 Mbit/s.

Four carriers were meant to give three times what one gives. Under plain BBR they gave eight times. Now they give just three times (9.9 against 3.3, and 2.6 times in an earlier set of runs), because one gives eight
times what it did and four reach 71% of the link's ceiling.

## Short flights

Keeping bulk off the other carriers, and coding each short flight across those, took the fetch p50 at 10% loss from 2.3 s to 530 ms. It stayed there through three
changes, until we saw that the scheduler's turn for heavy streams waited for the bulk carrier's window, with every fetch behind it. Letting that turn overdraw the
window gave 370 to 440 ms. Over an ideal TCP, in the model, it is 305.

Six empty messages a round trip after a flight, against three, cut the longest stall on one carrier from 3.1 s (1.4 to 3.7) to 1.3 s (0.9 to 2.8).

When segments were capped to fit a 1280-byte path, a full message no longer fitted one, and each small record ended in a runt. Corking the socket for the length of a bundle
took a download's wire bytes a payload byte from 1.92 to 1.76, and the main job's fetch p50 from 1,544 to 1,191 ms (two seeds).

(The chases that this section compares [were never sent](tcp-timeouts.md).)

## Two regressions, traced

Eight builds from the baseline on ran side by side, four runs of 60 s each.

The call's share on time downwards was 22 to 27% until segments were capped at 1,220 bytes (7765ccc), and 12 to 15% from then on. A full message has taken two segments since, and
each segment can make a hole. The cap stays, since without it a 1280-byte path with no ICMP carries nothing. In six longer runs the baseline itself gave 17%, and the last release 11%.
The changes for [timeouts](tcp-timeouts.md) did not bring it back: sets of runs since have given 9 to 19%.

The download at 10% loss had not regressed: 12.05 Mbit/s at the baseline and 12.15 at the end. Single runs of one build range from 8.4 to 12.5.

## A path for the call

A packet is on time if it and everything just before it were lost at most once. At 30% loss and 200 segments a second that is about one time in twenty on one path, and at 50 about half. So commit
0131e02 kept the fourth path for the call alone, and 759b591 removes it. Six runs of 120 s each:

| Loss | | Shared (chosen) | A path for the call |
|---|---|---|---|
| 30% | Call on time, down | 16% | 34% |
| | Fetch p50 and p99, ms | 1,277, 2,481 | 1,640, 2,914 |
| 10% | Call on time, down | 85% | 92% |
| | Fetch p50 and p99, ms | 483, 912 | 531, 1,031 |

Neither makes a call usable at 30%, and fetches are the main job. Sending a datagram's copies at once, and not after 50 ms, was kept: it costs no more bytes.

That path came back as the thin one, because [progress needs it](tcp-timeouts.md#four-more-mechanisms), and with receipts on it the fetches no longer clearly pay. With up to 12 packets of
copies beside the call, 32% of the call was on time; with none, 46%, for a fetch p50 of 1,353 ms against 1,257 (three runs each). One path at 50 segments a second cannot do much better.

## The policer, and four against one

After a cut for loss, the governor now grows only while the loss is under the link's own, and stays wary twice as long. In the model, over twelve seeds, four connections' excess at a lossy policer went
from 14% (worst 25) to 10% (worst 11). Longer memories made it worse (23%). Nothing that we tried was enough at 2 Mbit/s, where four start too fast and stay 60% over.

Cutting less deeply for a queue and pacing resends in the kernel raised a download from 9.2 to 10.2 Mbit/s, and the main job's fetch p50 and p99 by an eighth. That was not kept.

Four carriers no longer give three times one, and cannot: one alone now carries over half of what the link can.

Carriers that are kept free of bulk bring under a twentieth of the bytes. The client took them for throttled, and replaced up to six a minute. A tls carrier must now also answer slowly to be judged so.
