# What an exit and a relay can still save

The goal was 0.65 of f667ee8's CPU for a GB, at exits and relays. [The loop](run-to-completion.md) and [its tuning](cheaper-turns.md) had already taken the large items.

## Where the time goes

These shares are from 200 Mbit/s on `lossy`, with four relays.

| Exit | % | Relay | % |
|---|---|---|---|
| Sessions' logic, repair and copying, in which no function has 2% | about 45 | Sends, with their delivery over loopback | 39 |
| The runtime's sleeping and waking | 12 | Ciphers | 16 |
| Ciphers | 9 | The runtime's sleeping and waking | 12 |
| Calls' own sockets | 8 | Receiving | 7 |
| Sends on trunks | 7 | | |
| The standby's link; dials | 4; 4 | | |

That run had ticks of 2 ms at the exit and 4 ms at the relays. Ciphers and the kernel alone come to about 8 s a GB at the exit, where the goal is 14, and it took 20. So nearly half of all else would have to go.
A turn costs 11 to 27 µs whether it sends one packet or five, since its memory is cold. A call's packet from the client costs 56 µs, most of it in `sendto`. Calls are a third of the time in turns.

A relay pays 40 to 55 µs for each tick, and about 6 µs for each packet.

## Each change by itself

Commit 726a918a, which is [no longer in the history](commits-that-are-gone.md), switched among candidates every 97 ms inside one run. The table has CPU for each packet, against none of them, on 32 cores.

| Change | 5,000 sessions, 40 relays | 1,700 sessions, 6 relays | Kept |
|---|---|---|---|
| A relay's tick of 2 ms, not 1 | 0.85 | 0.82 | Yes. By arithmetic it adds 2 ms to a fetch |
| Of 4 ms | 0.74 | 0.69 | No: 4 ms more |
| Huge pages at a relay (half of the relays in one run) | 0.95 | 0.90, but these had more traffic | Yes, from 256 carriers; about 9 MiB more is resident |
| A relay prefetches a batch's carriers and keys | 0.97 | | No |
| An exit's tick of 1 ms, not 0.5 | 1.00 | 0.94 | No |
| Of 2 ms | 1.01 | 0.92 | No |
| That, and bulk turns only every 4 ms | 1.01 | 0.91 | No |
| Those, and batches of 256 turns | 1.11 | | No |
| Those, and every trunk datagram padded so that a relay takes one send | 1.00 | | No: it also costs bytes |

One more change was timed as two small swarms at once. The links between exits now make their system calls without telling the runtime, which had woken its monitor thread for each, and a writer pauses only if it has more to write.
Sixteen nearly idle exits took 0.88 of the CPU, and six of which one was busy took 0.96.

## Results

**The goal is missed.** In alternate runs with f667ee8 on 32 cores, a relay takes 0.79 to 0.91 of the CPU, and an exit takes 1.08 to 1.11.
The exit was already about a tenth dearer before this work, and profiles of the two side by side showed no one cause.

    larchway lab swarm --sessions 5000 --relays 40 --exits 2 --spares 1 --exit-cores 8 --traffic 1.15 --fetch-gap 10s --workers 6 \
        --ramp 14s --settle 8s --quiet 8s --profile lossy

| CPU-seconds for a GB, unless stated | This release | The third | Ratio of medians |
|---|---|---|---|
| An exit at 820 Mbit/s | 25.0, 25.8, 27.1 | 24.1, 23.8, 23.4 | 1.08 |
| An exit at 320 Mbit/s (1,700 sessions, 5 relays) | 23.4, 24.2, 23.2 | 21.1, 21.7, 20.9 | 1.11 |
| A relay at 36 Mbit/s | 16.7, 17.8, 18.3 | 23.3, 22.6, 21.8 | 0.79 |
| A relay at 110 Mbit/s | 10.4, 10.7, 10.3 | 11.2, 11.5, 11.4 | 0.91 |
| Relays' CPU for a new, idle session's first 12 s or so, ms | 12, 12, 12 | 14, 14, 13 | 0.88 |
| An exit at 180 Mbit/s on `tcp-only,loss=0` | 23, 24, 24 | 22, 21, 21 | 1.13 |
| A relay at 39 Mbit/s there. As root it now runs TCP itself | 72, 75, 73 | 54, 53, 52 | 1.38 |
| Fetch p99 with 5,000 sessions, ms, from 516 fetches each | 268, 274, 279 | 291, 291, 279 | |
| With 1,700, from 238 | 260, 250, 258 | 258, 255, 255 | |

No run has shown 20,000 sessions and 4 Gbit/s on one exit. At today's cost that would take about 13 cores. In one run, an exit held 10,000 sessions and 175 Mbit/s in 1.1 cores and 650 MiB, with a fetch p99 of 255 ms.
When it was killed, the lab filled the machine. Half of the active sessions worked again within 6.9 s, 5% did not within 9 s, and some dialled during the failover, which breaks P3.

## Wrong guesses

- **That a busy exit gains by gathering more work.** Its CPU did fall, by up to 20%, but so did its packets. The pacer makes up for a timer that is 3 ms late and no more, so a later turn sends no more bytes, and each transfer only takes longer.
  A whole run with the longest ticks and gathered bulk had a median fetch of 260 ms against 243, and the same 28 s a GB.
- **That a relay's cold keys could be fetched ahead.** As at the exit, that only moved the wait.

## What is left

An exit would need fewer turns for each byte. That means longer runs, which the rate controller limits for the sake of shallow queues, so it is a change to the sessions' behaviour.
Moving the standby's link and the dials into the loop might save a tenth at a light load. An arriving session's cost at a relay is mostly in the QUIC and TLS libraries.

## Starved exits

`TestStarvedExitsLoseNoSession` had been given ten more seconds. It has its old form again, and the two shortages that this affects pass with each of 12 seeds. We did not find which change had mended it.
After the worst shortage, one seed of 12 still has a stall that outlasts it.
