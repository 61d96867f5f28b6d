# A relay sent five copies of each segment on a link that loses nothing

**The fault.** On `tcp-only,loss=0`, a relay that runs TCP itself took 2.5 times the CPU of 66f486e9. We had put that down to TCP in user space, and planned to batch it.
But the profile showed the peer's kernel answering duplicates, and its counters had 810,000 of those beside about 250,000 new segments.

**The cause.** The relay believed that [a box reassembled](a-box-that-reassembles.md) nearly every connection. A probe left before the peer's delayed acknowledgement did, and drew it at once.
That acknowledgement echoed the probe's timestamp and covered later segments too, with no SACK. A box that releases what it has held looks just so. Twice in a connection's life was enough, and each further probe counted as a hole.

The swarm's connections end on loopback, where this always happens. But it needs only a round trip that is shorter than the peer's delay, which is 40 ms on Linux and more on some systems.
The test shows it at 10 ms, and at 60 ms with a delay of 200.

| Change, each on top of the last | A relay's cores | Duplicates |
|---|---|---|
| Before | 0.42 | 810,000 |
| A resend that the peer reports as a duplicate (D-SACK) filled no hole. An echo is trusted only to a millisecond | 0.25 | 223,000 |
| No probe leaves within 45 ms until the peer has reported a hole, or within 5 ms after that | 0.18 | 2,000, in a shorter run |
| 66f486e9 | 0.17 | 55,000 |

These are single runs of 400 sessions and two relays, each at about 50 Mbit/s, on three cores of a busy machine.

    sudo larchway lab swarm --sessions 400 --relays 2 --exits 2 --spares 1 --traffic 1.15 --fetch-gap 5s --workers 1 --worker-cores 2 \
        --ramp 10s --settle 6s --quiet 12s --profile tcp-only,loss=0 --seed 11

**The cost.** On a route of under 40 ms, a connection's first loss at the end of a flight is repaired up to 45 ms later than before.

**What is left.** If the acknowledgement that reports the duplicate is lost, the next one can still count as a hole. A link that loses anything soon sends a SACK, which refutes the box.
