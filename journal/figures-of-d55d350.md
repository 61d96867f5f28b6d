# The figures of d55d350

These stood in the manual at the first release, and are what later entries compare with. Each names its own commit and method.

## Performance

    sudo larchway lab bench headline neighbour
    sudo larchway lab bench sweep --seeds 1

Measured at commit 41ce6e5 on a 32-core AMD EPYC virtual machine with Linux 7.3, through the packet-level middlebox, with every byte
checked. Measuring defines the loads and the peers' settings. Larchway has two hops, default settings, and
is told nothing. The peers have one hop, and are told the link's rate. Figures are from three seeds, with the range in
brackets. A star marks a p99 from fewer than 1,000 samples.

Other pages have the figures for UDP-blocked networks, each way in and the fleet.

### The main job

Five fetches and a page a second, a call and a download, all at once, on 20 Mbit/s down, 5 up and a 100 ms round trip.
A fetch cannot take less than 210 ms there.

| `lossy`: 30% lost each way | Larchway | Hysteria 2.12 | kcptun |
|---|---|---|---|
| Fetch p50, ms | 229 | 669 (661–673) | 685 (674–694) |
| **Fetch p99, ms** | **279** (272–299) | 1,324 (1,269–1,349) | 1,109 (1,058–1,116) |
| Page p95, ms | 1,104 (919–1,345) | 2,532 (2,469–2,646) | 4,330 (3,287–6,351) |
| Call on time, up and down | 99.7%, 99.9% | 70%, 71% | 97%, 29% |
| Download, Mbit/s | 8.38 (8.01–8.75) | 9.55 (9.28–10.01) | 2.57 (2.39–3.04) |
| Wire bytes for each of payload | 1.78 | 1.57 | 3.52 |

![How long fetches and pages wait on lossy, for Larchway, Hysteria and kcptun](lossy-waits.svg)

| `hostile`: also freezes and burns | Larchway | Hysteria on all 12 addresses, chosen by sing-box |
|---|---|---|
| Fetch p99, ms | 278 (276–282) | 44% fail (42–46) |
| Call on time | 99.8% | 44% (40–49) |
| Download, Mbit/s | 8.35 (8.03–8.85) | 1.72 (1.14–2.56) |
| Its longest stall, s | 0.43 | 52 (31–71) |
| Most new connections in 60 s | 6 | 18 (17–19) |
| Streams broken | 0 | 393 (377–411) |
| With 2.2 MB pages: their p50 and p99, s | 2.14, 2.85* | over half fail |

A new client can be unlucky on `hostile`. In about one simulated start in twenty, its first six dials find at most one
relay that does not freeze, and when that one is burned it waits some 20 s for its next dial.

| `clean` | Larchway | Hysteria |
|---|---|---|
| Fetch p99, ms | 243 (241–247) | 249 (246–253) |
| Download, Mbit/s | 15.2 (14.9–15.6) | 15.1 (14.8–15.5) |
| Wire bytes for each of payload | 1.09 | 1.07 |

### One thing at a time

| | Larchway | Hysteria | kcptun |
|---|---|---|---|
| Download on `lossy`, % of the 14 Mbit/s ceiling | 89.1 (88.8–90.6) | 90.4 | 42.7 |
| Upload on `lossy`, % of 3.5 Mbit/s | 89.2 (88.5–89.3) | 90.1 | 36.1 |
| Launch to first fetch on `lossy`: p50 and p99, s | 1.1, 4.0* | 2.1, 20* | 0.82, 3.3* |
| A new client's download when every connection freezes, KB/s | 0.76 (0.70–0.78) | 0.07 | |
| Download on an open link, Gbit/s | 4.50 (4.26–5.87) | 1.78 (1.54–2.27) | 0.36 |
| CPU of both ends for it, s a GB | 7.9 (5.6–8.2) | 19.8 (15.2–22.8) | 66 |
| Upload on an open link, Gbit/s | 4.39 (4.17–4.74) | 2.35 | |

Larchway's relays take another 2.2 s a GB. VLESS over TLS did 5.3 Gbit/s at 3.1 s a GB. The machine had a little other work
during the open-link runs, and such figures vary between machines, so compare them only with each other.

### As a neighbour

| Case | Result |
|---|---|
| Behind a 10 Mbit/s policer | sends 4.6% more than passes |
| The same with 30% loss | 8.2% (7.7–9.0) |
| A 20 ms queue that slows to 5 Mbit/s | 3.1% (3.0–3.2) |
| Two sessions on one link | the slower gets 50% (48–50); with 30% loss, 49% (43–50) |
| Beside the kernel's TCP, with BBR | gets 31% (28–35) |
| Four relays capped at 5 Mbit/s | 17.6 Mbit/s, 3.8 times one |

### Away from those figures

The main job for 60 s, one seed, as `lossy` changes in one respect. Each p99 is from 300 samples or fewer. Fetches and
pages are thinned on slow links. No stream broke in any cell.

| Network | Fetch p50, ms | p99 | Page p95, ms | Call on time, worse way, % | Download, Mbit/s | All payload, % of the ceiling | Wire / payload |
|---|---|---|---|---|---|---|---|
| `lossy` itself | 230 | 276 | 1,522 | 99.8 | 7.74 | 81 | 1.81 |
| round trip 20 ms | 71 | 116 | 1,448 | 100.0 | 7.50 | 79 | 1.85 |
| round trip 200 ms | 430 | 524 | 2,007 | 99.8 | 7.51 | 79 | 1.84 |
| round trip 400 ms | 828 | 893 | 3,430 | 99.7 | 7.28 | 78 | 1.85 |
| 1 Mbit/s | 812 | 1,391 | 10,763 | 95.4 | 0.17 | 50 | 3.56 |
| 5 Mbit/s | 322 | 582 | 3,346 | 99.8 | 1.77 | 74 | 2.08 |
| 100 Mbit/s | 213 | 225 | 712 | 99.7 | 51.85 | 79 | 1.61 |
| 500 Mbit/s | 210 | 248 | 692 | 99.9 | 124.76 | 37 | 1.76 |
| no loss | 219 | 243 | 693 | 100.0 | 14.63 | 91 | 1.09 |
| 2% loss | 221 | 253 | 772 | 100.0 | 13.83 | 89 | 1.15 |
| 10% loss | 222 | 249 | 960 | 99.9 | 11.92 | 86 | 1.30 |
| 45% loss | 237 | 506 | 1,859 | 99.6 | 5.70 | 78 | 2.41 |
| bursts of 4 packets | 244 | 305 | 1,845 | 99.8 | 6.34 | 71 | 2.16 |
| fades of 50 ms | 357 | 986 | 2,540 | 88.8 | 4.33 | 57 | 2.62 |
| loss downwards only | 228 | 276 | 1,529 | 100.0 | 7.71 | 81 | 1.75 |
| loss upwards only | 222 | 245 | 696 | 99.8 | 14.59 | 91 | 1.13 |
| loss 0, 45, 5, then 30% | 228 | 311 | 1,203 | 99.6 | 9.86 |  | 1.51 |
| 20, 6, then 40 Mbit/s | 232 | 503 | 8,701 | 99.4 | 8.88 |  | 1.80 |
| 10% reordered | 232 | 265 | 1,524 | 99.7 | 7.72 | 81 | 1.82 |
| 40 ms of jitter | 323 | 778 | 1,858 | 99.7 | 6.88 | 75 | 1.82 |
| queue of 20 ms | 230 | 270 | 1,436 | 99.8 | 7.68 | 81 | 1.82 |
| queue of 2 s | 231 | 267 | 1,493 | 99.8 | 7.79 | 81 | 1.81 |
| relays with unlike delays | 232 | 334 | 1,473 | 99.8 | 7.16 | 77 | 1.85 |
| a carrier throttled to 128 kbit/s | 231 | 325 | 1,590 | 99.9 | 7.71 |  | 1.81 |
| freezes after 20 to 30 packets | 229 | 284 | 1,615 | 99.8 | 7.70 | 81 | 1.81 |
| MTU 1280 | 230 | 275 | 1,523 | 99.8 | 7.73 | 81 | 1.81 |
| 400 ms, 200 Mbit/s, 10% loss | 808 | 848 | 2,905 | 99.9 | 41.57 | 25 | 1.32 |
| 400 ms, 2 Mbit/s, 45% loss | 1,082 | 3,945 | 10,994 | 89.9 | 0.41 | 62 | 3.52 |

The weak cells have three causes:

- **Fades.** Repair cannot outlast a 50 ms fade within a call's deadline.
- **Long fast links.** The client keeps its buffers to about 5 MB a stream, so they limit a download before the link does.
- **Slow links.** A protected call takes about 0.35 Mbit/s each way, which is half of what 1 Mbit/s delivers at 30% loss.
  At 128 to 256 kbit/s a session also offers 1.1 to 3.2 times what passes, in the model.

## The fleet at scale

### Method

This applies to the storm and to the cost of a session. The other sections use the default traffic unless they say
otherwise, and name their own machines.

    larchway lab swarm plan big storm blackout --sessions 300000 --relays 400 --exits 60 \
        --traffic 0.005 --chat-gap 20m --fetch-gap 4m --visit 2h \
        --ramp 80s --settle 20s --quiet 26s --watch 48s --stagger 2s --workers 2 --worker-cores 1 --exit-cores 2

The figures are from one run of commit e1d3068 on 73 AMD EPYC virtual machines of 8 cores, whose speeds differed by up
to a factor of two. Each was named three or four times in all three lists of hosts, and had all the settings above,
transparent huge pages, and its workers at a lower priority than its exits and relays. Messages, fetches and arrivals
are a quarter as frequent as by default.

Subscribers have the `clean` profile, and a seventh dial in a minute is punished. The middlebox is a socket proxy, so no
TCP segment is lost. Bundling with `--tick 8ms` took the round trip from about 105 to 148 ms, and so **the baseline's
fetch p99 is 351 ms**, where one machine gives 227 ms. Percentiles are rounded up by at most 1%.

### The storm

*Works again* runs from the fault to the answer to a request made at that moment, for one in ten of the sessions hit and
all that lost every carrier. After the blackout it runs from the end to the resume.

| Fault | Sessions | How many | Works again: median | p99 | Longest | Goal at p99 | Fetch p99 |
|---|---|---|---|---|---|---|---|
| 40 random relays burned | lost some carriers | 102,709 | 0.19 s | 0.86 s | 1.5 s | 1 s | 1,070 ms |
| | lost every carrier | 28 | 3.8 s | | 20.8 s | 30 s | |
| | untouched | 195,151 | | | | | 351 ms |
| the 40 busiest burned | lost some carriers | 112,924 | 0.19 s | 0.96 s | 1.5 s | 1 s | 1,102 ms |
| | lost every carrier | 48 | 3.8 s | | **32.8 s** | 30 s | |
| | untouched | 179,496 | | | | | 351 ms |
| the busiest exit killed | lost their exit | 5,120 | 1.8 s | 2.5 s | 2.8 s | 5 s | 30 of 141 failed |
| | untouched | 179,496 | | | | | 351 ms |
| 60% cut off, and back within 2 s | cut off | 171,855 | 1.2 s | 10.0 s | 18.2 s | 15 s | |
| | untouched | 114,619 | | | | | 358 ms |

![Dials, joins, memory and fetch p99 through the burns at 126 s and 182 s, the kill at 192 s, and the blackout from 240 s to 520 s](fleet-storm.svg)

- **Burns.** No stream broke, no request failed, and no join was dropped or put off. No subscriber passed 6 dials in a
  minute at any time in the run. **Today's client misses the goal of 1 s**: an idle session's carriers take turns,
  where that commit's all spoke after 0.4 s. In one storm of 800 sessions at eadbffb, the slowest of 25 and of 30 requests took 1.2 and 1.5 s.
- **Losing every carrier.** One session of 76 took over 30 s, which misses the goal of 99%. Each of its four silent
  flows counts against the dial limit, so a client that has dialled in the last minute, or whose next two
  dials meet burned relays, waits for up to a minute.
- **The kill.** The sessions went to all 59 other exits, and the most to one was 107, or 1.23 times an even share. Idle
  sessions fail over at their next keep-alive. The 78 requests that failed had met the dead exit, and were reset.
- **The blackout.** Every session resumed, and no stream broke. 28,171 requests failed, all of subscribers who were cut
  off; those that we sampled had run into the swarm's own time-out of 30 s. The return brought 76,000 joins a second. Seven
  exits put off or dropped 5,179 of them, and the others' fetch p99 was 2.6 s for a few seconds.
- **Memory.** The largest exit peaked at 238 MiB, resident and sockets together, and the largest relay at 102 MiB.
- **The checker** judged 31.5 million records, and no byte was wrong. One clause failed: the middlebox saw 28 of
  4.4 million pairs of dials under 1 s apart. We traced 21. All were in the first seconds of the return, when some
  workers were starved; the clients had dialled at least 1.07 s apart, and the middlebox had read the first dial late.

### Memory through an outage

    vanish --sessions 5500 --exits 2 --spares 1 --relays 12 --exit-cores 4 --ramp 40s --stagger 40s --download-kbit 300 --fetch-gap 8s

One exit, with the default budget of 2,048 MiB, serves 5,020 endless downloads of 300 kbit/s and 480 other sessions.
The downloads begin, are cut off and come back over 40 s. Each column is one run on ten cores of one machine.

| | `vanish`, 290 s | `expire`, 320 s |
|---|---|---|
| Resident and socket memory before | 167 MiB | 167 MiB |
| At most | 1,320 MiB | 1,319 MiB |
| Afterwards, with 5,500 sessions again | 219 MiB | 188 MiB |
| Sessions | all 5,020 resumed, 99% in 1.0 s; no stream broke | all 5,020 told of their expiry, with offsets; 99% in 18 s |
| The others' fetch p99 before | 224 ms | 227 ms |
| From the first cut until all are back | 243 ms | 222 ms |

The checker found nothing in either. An exit that is left with no sessions does not return to its
first size.

![Dials, memory and fetch p99 while 5,020 downloads are cut off for 320 s](fleet-memory.svg)

    hogs --sessions 1800 --workers 2 --exits 2 --spares 1 --relays 12 --exit-cores 8 --fetch-gap 2s

Fifty sessions ask for 102,400 streams at once, and are refused about 95,000. In three runs, with the exit, the origin and
the hogs on cores of their own, the exit peaked at 834 MiB. The others' median fetch stayed at 216 ms. Their p99 over the
next minute was 224, 243 and 348 ms, against 227 ms before: **one run of three missed the goal of 1.2 times.** The slow
fetches are those of the first second or two.

### Rolling restarts

    rolling --sessions 3000 --relays 20 --exits 4 --together 0.1 --drain-time 5s --fetch-gap 10s

One run on a machine of 32 cores, whose baseline fetch p99 was 233 ms:

| Restarting in turn | Requests failed | Fetches | Fetch p99 | Streams reset |
|---|---|---|---|---|
| 4 exits | 0 | 2,285 | 240 ms | 2,961, all for outlasting the drain |
| 20 relays, two at a time | 0 | 5,262 | 238 ms | none |

The streams that are reset are those that every session holds open, and videos.
A request can still fail if it is sent in the round trip in
which its stream is reset, or if it is under way 3 s after the drain time.

### One exit

    larchway lab swarm --sessions 5000 --relays 40 --exits 2 --spares 1 --exit-cores 8 --traffic 1.15 --fetch-gap 10s \
        --ramp 20s --settle 15s --quiet 22s

This ran on loopback, on an otherwise idle 32-core AMD EPYC virtual machine. The exit and the standby that holds all its
copies were pinned with `taskset` to the same 8 cores, and everything else to the other 24. Each session has four
carriers. Each row is one run, and memory is the exit's resident size and sockets together, at their peak.

| Sessions | `--traffic` | Payload, Mbit/s | Packets a second | Cores: exit + standby | MiB | Fetch p99 | Against 227 ms unloaded |
|---|---|---|---|---|---|---|---|
| 5,000 | 1.15 | 1,012 | 159,000 | 4.4 + 0.4 | 277 | 233 ms | 1.03 |
| 5,000 | 1.15, seed 2 | 1,079 | 166,000 | 4.7 + 0.4 | 281 | 236 ms | 1.04 |
| 5,000 | 1.15, seed 3 | 1,166 | 177,000 | 4.5 + 0.3 | 288 | 233 ms | 1.03 |
| 4,952 of 5,000 | 2 | 1,724 | 262,000 | 6.1 + 0.5 | 336 | 243 ms | 1.07 |
| 20,000, holding no idle stream | 0.29 | 1,178 | 191,000 | 5.3 + 0.4 | 638 | 250 ms | 1.10 |

Of a fetch's 233 ms, 200 are two round trips of the subscriber's link, and a median of 17 more are pacing, transmission
and the lab's own delays. A small message on a link that is otherwise idle has a median of 105 ms and a p99 of 108 to
111 ms at 1 Gbit/s. So the exit, relays and lab together add at most about 6 ms to a round trip.

**The budget runs out before the cores.** It charges each stream for the worst case, and 5,000 sessions with a stream
each are at a pressure of 0.80. The 1,724 Mbit/s row appears to have passed 0.90: with no other exit to
go to, some new sessions waited for over 20 s, which the checker counts as a stall. The limit of 8 cores was not reached.
For what happens beyond it, see overload.

An idle session with four carriers takes 23 KB of live heap and 30 KB resident (5,000 sessions with no stream, a minute
after the last came). In the run of 20,000, a session took 33 KB with its standby copy and its share of the traffic.

### Cost of a session

This is the quiet baseline, by the method above, with one run of each size. Memory is the growth from empty.

| Sessions | Exits, relays | Machines | Exits' CPU, µs a second | Relays' | Packets a second | Exits' memory, KB | Relays' |
|---|---|---|---|---|---|---|---|
| 3,000 | 2, 4 | 2 | 56 | 30 | 0.6 | 44 | 53 |
| 30,000 | 6, 40 | 7 | 35 | 25 | 0.7 | 34 | 51 |
| 300,000 | 60, 400 | 73 | 37 | 26 | 0.7 | 33 | 47 |

So it is flat, though the largest fleet has 24,000 trunks and the next 240. The smallest costs more because its exits are
less than a third full. Most packets are keep-alives and probes.

### Saturation

A fleet recovers by itself from a saturated link. This is from three runs of commit e1d3068, each on one machine of
4 cores. No byte was wrong, and no client passed 6 dials in a minute.

    squeeze --sessions 1000 --relays 12 --exits 2 --profile clean,penalty=2m,shared=2000,rate=20M \
        --ramp 50s --settle 15s --quiet 20s --watch 80s

All sessions share one link, which falls from 20 to 1 Mbit/s for 80 s. Meanwhile about half of the fetches time out, and
the checker finds stalls beside a carrier. Afterwards no request fails, and no session or stream is lost. A request made
as the rate returns takes a median of 0.8 to 1.1 s, and 22 to 31 s at p99.

### Starved exits

    starve --sessions 800 --relays 8 --exits 2 --exit-cores 1 --worker-cores 2 --fetch-gap 10s --traffic 0.01 \
        --ramp 16s --settle 14s --quiet 6s --watch 40s --cpu-share 0.01

An exit that is short of CPU is slow, but keeps its sessions. Here the exits are pinned to one core of
a busy AMD EPYC virtual machine, and all else to two more. Each would use 0.10 to 0.15 of a core, and for 40 s gets 0.02
to 0.03, since stopping and waking a process takes CPU too. Each cell has seeds 1, 2 and 3, of 86bb041 before and 670c240 now.

| Starved | Build | Sessions lost | Failovers | Fetch p50, s | Fetches that failed | Mbit/s an exit | Works again: longest, s |
|---|---|---|---|---|---|---|---|
| both exits | before | 187, 2, 0 | 5, 7, 0 | 18, 14, 1.4 | 22%, 2%, 0 | 0.2, 0.3, 0.8 | 4.0, 3.6, 1.4 |
| | now | none | none | 1.6, 1.5, 1.5 | 0, 0, 5% | 0.9, 0.6, 0.7 | 0.6, 0.2, 0.9 |
| both, by 60 busy loops | before | 529, 194, 457 | 16, 19, 19 | 22, 16, 19 | 33%, 14%, 25% | 0.0, 0.1, 0.1 | 6.0, 2.8, 4.2 |
| | now | none | none | 18, 17, 19 | 20%, 11%, 17% | 0.4, 0.3, 0.4 | 3.6, 5.0, 1.8 |
| one of three | before | none | 273, 116, 47 | 4.5, 22, 1.4 | 30%, 34%, 7% | | 0.2, 0.9, 0.6 |
| | now | none | none | 0.23 in each | none | | 0.3, 0.2, 0.2 |

The loops share the exits' core, with `--cpu-share 1`. The last rows are `straggle --exits 3 --sessions 900 --cpu-share 0.005`,
and count only the starved exit's sessions, whose fetch p99 is now 5 to 9 s. *Works again* is for requests made as the CPU returns.
A fetch fails by taking 30 s. No stream broke in any run of today's build.

- **Goodput falls faster than the CPU.** Under the loops an exit carries about half of what is asked, and much of its time goes to probes.
- Clients abandon carriers whose exit is slow, and replace a few. The checker reports that as `carriers.kept` when one exit is starved.
- This has not run at the full size. There, with e1d3068, a fifth of the machines stayed saturated when the return from
  the blackout had only 328 cores.

### Sizing

| For | Allow | Basis |
|---|---|---|
| an exit of 5,000 sessions | 1 core, and 0.4 more for each 100 Mbit/s; the default budget on a machine of 4 GiB | measured to 1,724 Mbit/s |
| the return of 60% of its sessions at once | 1 core more, kept idle | the 60 exits went from 8 to 50 cores for 2 s |
| more than about 5,500 open streams on an exit | 0.3 MiB more `memory` for each | the charges; 5,000 sessions with a stream each are at a pressure of 0.80 |
| a relay of 3,000 carriers | 1 core and 256 MiB | 0.02 core and 64 MiB when quiet, 0.25 core and up to 102 MiB at the return; 500 Mbit/s on its own |
| 300,000 sessions at 0.005 of the design's traffic | exits: 11 cores and 12 GiB; relays: 8 cores and 25 GiB | measured, when quiet |
| the same at the design's traffic | exits: about 290 cores | extrapolated from one exit at 1 Gbit/s |
| a swarm of 300,000 | 330 cores for the storm, and 580 for the return within 2 s | measured; 168 were too few for either |

The network needs headroom too: the exits' packets rose from 200,000 a second to 955,000 at the return.

## Where UDP is blocked

The client then uses up to four tls carriers. They need no setting and no privilege. Under loss they are slower than quic
carriers: TCP delivers in order, so each lost segment holds up everything behind it, and calls suffer most.

### What a relay needs

Linux with BBR allowed (see Deploying); only 7.3 has been run. The same goes for a client's uploads. Elsewhere, and behind a
reverse proxy or a CDN, the lossy leg has ordinary TCP, which carries well under 1 Mbit/s a connection at 30% loss.

### What a carrier does

With little loss it leaves the connection to the kernel. From 4% loss until it falls under 1.5%, it takes over congestion control:

| Measure | Reason |
|---|---|
| Paces its writes, resends included, and keeps BBR in its start-up phase | Left alone, BBR slows without end above about 20% loss |
| Slows when the kernel's round trip shows a queue | That is congestion. The mean is discounted by its deviation, which lost acknowledgements raise. Up to 300 ms of delay that five cuts do not shorten is taken as the path's own. |
| Dips to 35% about every 3 s or 30 round trips, and slows if it loses more outside the dips: at once if the link itself loses under 8%, or else after five rounds in a row | A policer shows no queue |
| Writes TLS records of about one segment at low rates | A record is of no use until it is whole |
| Follows a flight with small empty messages until it is acknowledged. Probes get none after 8 s without traffic, and the first 24 KiB at most 80. | TCP notices a loss quickly only when a later segment arrives |
| For 20 s after a TCP timeout, spaces the kernel's window over a round trip (two while it has a backlog to resend), sends its last segments one at a time, and lowers the timer's floor | One burst of loss would take it whole, and cause the next timeout |
| Stops the timer from doubling after the first time, for 16 timeouts in a row | A connection that has timed out sends only one segment for each. This sets `TCP_TX_DELAY` to 1 µs and back, so the kernel logs `TCP_TX_DELAY enabled` once. Older kernels go on doubling. |
| Keeps little unsent in the kernel, and drops what has waited 1.5 s | The session can send it elsewhere |

### What the session does

| Traffic | Goes on |
|---|---|
| Bulk alone | Every carrier, but not the thin one for 20 s after any has clogged |
| Receipts, datagrams, and up to 14 KB of short flights at a time; during a call, no flights | The *thin* carrier: the newest of three or more proven ones on a lossy link. It takes no bulk, so it has little to resend after a fade. |
| Bulk, for up to 15 s after short flights or datagrams | The oldest carrier that is not slow. Transfers under 1 MiB take a second, if a third is left. |
| Flights of up to 16 KiB, datagrams and control frames | The carriers with no bulk, and one more if those are all late. If any has stalled in the last 20 s, each gets a whole copy, unless over 16 streams are waiting. |
| The next 96 bytes of a reply, or 600 of a request, that has stood still for 0.7 s, or two round trips | Every carrier heard in the last 6 s, out of turn, in shared packets |
| What a carrier has held for 2.5 s, or through 1 to 1.5 s without a receipt; longer on long paths | Another carrier too. The first has *clogged*, and gets no more bulk until it has caught up. A lone one has its window cut to a third. |

### Measured

    sudo larchway lab bench udp-blocked --seeds 3

The link has 20 Mbit/s down, 5 up and a 100 ms round trip, and the bench describes the loads. Figures are from three seeds of one or two minutes, with
the range in brackets, at commit 41ce6e5 on a 32-core AMD EPYC with Linux 7.3. VLESS is sing-box 1.13, timed side by side; it opens a connection for every stream.
A star marks a p99 from fewer than 1,000 samples.

| Loss each way | Load | Figure | Larchway | VLESS over TLS |
|---|---|---|---|---|
| 10% | 5 fetches a second and a download | Fetch p50, ms | 411 (393 to 430) | 950 (929 to 959) |
| | | Fetch p99, ms | 821 (654 to 1,027) | 6,943 (6,286 to 7,026) |
| | | Download, Mbit/s | 13.7 (11.5 to 14.0) | 15.0 (14.9 to 15.1) |
| 30% | A fetch a second | Fetch p50, ms | 700 (678 to 735) | 4,138 (3,711 to 4,545) |
| | | Fetch p99, ms | 1,136* (1,031 to 1,148) | 8% fail |
| 30% | A download | Mbit/s | 9.1 (8.6 to 9.6) | 0.19 (0.10 to 0.97) |
| 30% | The same through one relay | Mbit/s | 6.6 (6.5 to 6.6) | |
| 30% | The main job | Fetch p50, ms | 1,821 (1,574 to 2,103) | 4,424 (4,124 to 4,681) |
| | | Fetch p99, ms | 3,501 (3,128 to 3,702) | 10% fail |
| | | Page p50, ms | 6,303 (4,718 to 10,833) | 26,021 |
| | | Pages that fail | 4% (0 to 10) | 46% |
| | | Call on time, up and down | 67% (66 to 72) and 46% (26 to 46) | 56% and 56% |
| | | Download, Mbit/s | 2.4 (2.4 to 3.7) | 0.16 (0.10 to 0.17) |
| 30%, in bursts of 20 ms | The main job | Fetch p50, ms | 1,661 (1,594 to 1,742) | 5,571 (4,720 to 6,794) |
| | | Fetch p99, ms | 10,575 (4,665 to 12,937) | 20% fail |
| | | Pages that fail | 8% (0 to 21) | 69% |
| | | Download, Mbit/s | 2.9 (1.2 to 4.7) | 0.11 (0.06 to 0.26) |
| None | The main job | Fetch p99, ms | 591* (567 to 708) | 3,629* (3,480 to 3,652) |
| | | Call on time, up and down | 100% and 98% | 100% and 67% |
| | | Download, Mbit/s | 11.3 (11.1 to 12.2) | 15.6 (15.2 to 16.2) |

| As a neighbour | Sent beyond what the bottleneck passed |
|---|---|
| A 10 Mbit/s policer | 10% |
| The same with 30% loss behind it | 12% (10 to 25) |
| A 20 ms queue and 30% loss, slowing to 5 Mbit/s | 18% (18 to 22) |

Of two sessions on one lossy bottleneck, the slower got 41% (36 to 45).

On other networks the main job gave these, with `larchway lab bench tcp-only,burst=50ms` and so on. At 2 Mbit/s it has an eighth of the fetches and pages.
The checker found a broken promise only at 300 ms, where streams stalled in two runs of three.

| Network | Fetch p50, ms | Fetch p99, ms | Pages that fail | Call on time, down | Download, Mbit/s |
|---|---|---|---|---|---|
| `burst=50ms` | 3,122 | 12,226 | 41% | 35% | 0.4 |
| `rtt=300ms` | 8,652 | 9% fail | 99% | 0% | 0.1 |
| `loss=3%` | 319 | 720 | none | 99% | 12.2 |
| `loss=10%` | 529 | 1,105 | none | 94% | 10.4 |
| `rtt=30ms,burst=10ms,loss=20%` | 284 | 1,507 | none | 94% | 6.2 |
| `rate=2M,loss=10%` | 1,135 | 3,526* | none | 53% | 0.8 |

### Limits

- A stream can get nothing for more than 5 s, which breaks the promise of progress unless the client has abandoned its carriers meanwhile.
  With four carriers that happens at 30% loss with a 300 ms round trip. With one it also happens at 30% loss in bursts, and when the carrier is throttled
  to a fraction of the load: for up to 5.5 s at 256 kbit/s, and for much longer at 64 kbit/s. Stalls of 10 s have been seen on one carrier, and of 18 s at 300 ms.
- The main job overloads TCP at 30% loss: a few pages take over 30 s, and with a 300 ms round trip nearly all. They do on a lone carrier under a light load too.
- Calls are not usable at 30% loss beside other traffic: a packet is on time only if it and those just before it were lost at most once. A call overloads a link of 256 kbit/s.
- Each carrier judges a policer by itself, and takes a slow policer's drops for the link's own loss.
  At 2 Mbit/s, with 30% loss behind it, four sent 32% (20 to 39) too much.
- A light load at 30% loss costs about 13 times its size, in copies, empty messages and probes.
- On a lossy link, the small records and empty messages are a pattern that a web server's traffic does not have.

## The evidence

Each of these ran once, with seeds not used before, on AMD EPYC virtual machines. The checker is that of 91bcde6.
**P1, P2 and P3 held everywhere. P4 and P5 did not, and an hour of chaos has not passed:** three of its six runs did.
No one result is the rule: two earlier hours passed five and three runs of six, and of two earlier runs on six machines one passed and one failed on false alarms.

| | All at once | Six machines | Simulation |
|---|---|---|---|
| Commit | cb0cc77 | cb0cc77 | c949198, which differs only in an exit's kernel buffers |
| Run | seeds 17001 to 17006, each 500 clients for 10 minutes; 14,999 faults | 150 clients on `lossy,freeze=50%`, 440 s | 12,000 seeds |
| Verdict | **3 of 6 failed** | **failed** | **33 failed** |
| P1 | held for 387,944 ends of streams | held for 64,017 | held for 1,201,705 |
| P2 | held; 8,565 resumes and 63 expiries | held; 238 resumes, and **expiry not exercised** | held; 756 expiries |
| P3 | held in 4,653 failovers | held in 386 | held in 4,002 |
| P4, abandonment | **broken once** in 38,974 freezes | held for 1,022 | held for 33,256 |
| P4, progress | **broken once**; the next longest wait was 4.1 s | held; the longest wait was 1.6 s | **broken in 11 runs**, all of `weather` |
| P5 | held, and so did `rebound.P5` | held, with no change of address | **a seventh dial in 20 runs, and `rebound.P5` in 949** |
| False alarms, which no promise names | **`carriers.kept` 13 times, in three runs** | **`carriers.healthy` 27 times, `carriers.kept` 18** | **`carriers.kept` in 2 runs** |

Chaos:

- In 17001 a stream got nothing for 5.3 s beside a working carrier, and 32 s in all. The client had just come out of a blackout,
  with a backlog and one carrier that passed 64 kbit/s upward.
- In 17004 an idle session's tls carrier froze, and was abandoned 6.6 s after its next packet. That fits a segment resent by the kernel,
  since the client gave up 2.3 s after its next fetch.
- Healthy carriers were lost once in 17001, 11 times in 17003 and once in 17004. All 13 came within 40 s after the last fault, when all 500 clients
  fetch at once. Four were replaced, and nine were abandoned at about the time their sessions fell idle and then closed as silent. The cause is not known.
- Every client could fetch again afterwards.

The six machines were the users', three exits, and two with six relays each:

- They had 5 power losses, 2 kills, 3 pauses and 5 partitions, three of those one-way. Exits came back with empty and with old disks.
- **Of 24 clients that were cut off for 280 to 335 s, 23 lost their sessions**, 14 of them after a cut of under 300 s. Each one's primary and standby both crashed
  meanwhile, which P2 excepts. They logged `session_lost` and started again. The other resumed after 290 s cut off.
- For 12 s nothing from any relay reached an exit that the other exits still heard. About 120 sessions waited it out, since a client
  gives a live primary 40 s. No clause counts that wait.
- Most false alarms came in three bursts, each a few seconds after an unexplained rise of about 0.1 s in the slower fetches. The busiest exit had 2 cores, and was up to 95% busy.
- Every client could fetch again afterwards.

The tests named above ran at commit c949198. **`TestMainJobOnHostile` failed** and the rest passed. Its download stood still for 23 s and 11 of 170 pages timed out, though no stream
broke and the checker found no violation. The client had spent six dials in a minute, which fits a wait for the next, but the run kept no logs to prove it.

These were run only at commit 41ce6e5:

- A fleet of commit 86bb041 served that client, and that fleet served a client of 86bb041. On `lossy`, each failed over 1.5 s after its exit was killed.
- The 40 fuzz targets found no failing input in 20 s each. Two ended with `context deadline exceeded` as their time ran out.

No run shows that an exit's process frees its memory at expiry, or that a draining session expires on time.
The checker's limits say what else it would pass, and the journal has the runs on earlier builds.

## The simulator

| Scenario | Faults | Seeds | Simulated | Takeovers judged | Failed |
|---|---|---|---|---|---|
| `failover` | 1 to 4 at exits: kills, power loss, empty disks, pauses, drains, partitions (one-way too) | 2,500 | 30 h | 1,000 | 0 |
| `censor` | holds, freezes, burns, blackouts, moves; relays killed or drained; clients restarted or asleep | 2,500 | 102 h | 0 | 13 |
| `chaos` | both kinds, on one or two clients | 2,500 | 107 h | 2,645 | 3 |
| `outage` | a blackout of 10 to 340 s, with exit faults in it; 756 sessions expired | 2,500 | 194 h | 357 | 0 |
| `weather` | faults on carriers, throttles, paused relays, and changes of loss, delay and rate; some clients carry the main job | 2,000 | 49 h | 0 | 17 |
| `hour` | none but `hostile`'s, at 30% and at 45% loss | 8 | 8 h | 0 | 0 |
| `hour-blackouts` | the same, and a blackout of up to 2 minutes about every 3 | 8 | 8 h | 0 | 0 |

Those are the results for the tunnel of commit c949198, and take about 50 minutes of one AMD EPYC core. No run broke P1, P2 or P3, or kept a frozen carrier too long. What did fail:

- In 20 runs, such as `censor` 16000415, the client's own dial was a seventh beside flows that a NAT had moved
  without its knowing.
- In 11 runs of `weather`, such as 16001705, a stream stalled for 5.1 to 6.8 s beside a carrier that was throttled.
- In 2 runs a new, healthy carrier was abandoned and closed (`carriers.kept`). In `weather` 16000624 only two probes were sent on it, and loss took one and the other's answer.
  In `censor` 16001047 the client had its answers, and then sent nothing more on it.

In 949 of the 12,000 short runs a NAT changed the address of flows in use, and so broke `rebound.P5`. That is counted apart and fails no run,
though it breaks P5.

A censor that burns all twelve of a client's relays before it learns their new addresses locks it out, and it needs a new invite.

A session resumes only if a dial gets through in time. None expired in 60 blackouts each of 270, 295 and 299 s, on `lossy`, `tcp-only` and `hostile`:

    larchway lab sim hour --for 6m --seed 16003001 --seeds 60 --profile 'hostile; 30s: blackout for=270s'

It can happen on `hostile`, which goes on burning relays. With 60 other seeds, at commit 41ce6e5, one session expired at 270 s, one at 295 s and four at 299 s.
The first, seed 15003023, still does. At that commit its next dial came 31 s after the blackout, and it and two more went to burned relays.

## Failover

Real processes on the `lossy` network (30% loss each way, 100 ms), with a download, an upload, a call and fetches
running, on a busy 32-core AMD EPYC virtual machine. The history checker judges every run. The time is from
the fault to the end of the first new 10 KB fetch.

    sudo LARCHWAY_LONG=1 go test -v -count 3 -run 'Kill|Pause|Partition|Drain|Waiting|EmptyDisk' ./internal/exit

| Fault | Outcome | Time | Samples |
|---|---|---|---|
| kill the primary (also after its standby, and twice running) | failover | 1.9 to 2.4 s | 15 |
| kill it, and restart it at once with an empty disk | failover | 1.3 to 1.4 s | 3 |
| pause it for 20 s | failover | 2.2 to 2.8 s | 3 |
| kill both at once | `session_lost` | 8.5 to 10.1 s | 3 |
| kill the standby | no stream notices | | 3 |
| pause the standby | no stream notices | replaced in 1.5 s | 3 |
| part the two exits for 15 s, either way or both | no takeover; the upload waits | | 9 |
| part the primary from 2 of the 4 relays in use | no stream breaks | 0.4 to 0.5 s | 3 |
| part it from all 4 | other relays are dialled; no stream breaks | 5.5 to 6.7 s | 3 |
| in a blackout, kill the standby and then the primary | failover to a third exit | | 3 |

On an open link (`-run DistantStandby`, one run):

| Round trip between exits | Median fetch | One upload |
|---|---|---|
| 1 ms | 6.4 ms | 1,090 Mbit/s |
| 50 ms | 5.3 ms | 423 Mbit/s |
| 400 ms | 5.5 ms | 57 Mbit/s |

## A relay

    go test ./internal/relay -run - -bench Download -benchtime 1x

The relay runs in its own process with `GOMAXPROCS=1`. Real carriers, dialled 200 at a time, download 1,204-byte packets
from 60 exits for 5 s and send receipts back. Each burst goes to a carrier drawn at random. The figures are the range of
two runs on loopback, on a busy 32-core AMD EPYC virtual machine with Linux 7.3.

| Carriers | Packets a burst | Offered, Mbit/s | Delivered | Cores | Peak resident, MiB |
|---|---|---|---|---|---|
| 3,000 quic | | idle | | 0.005 | 79–81 |
| 3,000 quic | 1 | 500 | 499–500 | 0.93–0.94 | 77–79 |
| 3,000 quic | 8 | 500 | 500 | 0.45–0.51 | 77–79 |
| 3,000 quic | 8 | 2,000 | 1,740–1,800 | 0.90–0.95 | 79–84 |
| 3,000 tls | 1 | 500 | 345–362 | 0.98–0.99 | 116–118 |
| 3,000 tls | 8 | 500 | 500 | 0.71–0.83 | 94–98 |
| 1 quic | 104 | 5,000 | 3,280–3,450 | 0.95 | 25 |
| 1 tls, `GOMAXPROCS=2` | 104 | 3,000 | 1,930–1,980 | 1.2–1.3 | 27 |

A handshake costs the relay 1.1 to 1.4 ms for quic and 0.8 to 0.9 ms for tls. Memory leaves out the kernel's socket
buffers. All packets from exits pass through one goroutine, so more cores do not raise the download rate of quic
carriers; add relays instead.

## Gossip

60 exits and 400 relays with real sockets on loopback, in one process on 8 cores of a shared AMD EPYC,
with no clients. From one run of
`go test ./internal/fleet/gossip -run - -bench Fleet -benchtime 1x -cpu 8`:

| | Seconds |
|---|---|
| 60 new exits are signed, start, catch up and all see each other | 2.9 |
| 400 new relays are signed, start, and are known to every exit | 2.7 |
| 300,000 revocations go from one exit to all | 2.7 |
| one more goes from one exit to all | 1.0 |
| every exit's gossip has noticed a death | 4.2 |
| an exit with an empty disk catches up with all of that | 0.3 |

The operator's commands on that machine under other load, in a folder with those 460 nodes:

| Command | Seconds |
|---|---|
| `user bulk --count 1500000`, with `GOMAXPROCS=4`, writing 2.3 GB | 53 |
| `user add`, beside those accounts | 1.8 |
| `user revoke --names-file --offline`, with 300,000 names | 3.2 |

## Speed of each way in

```sh
sudo go test ./internal/lab/ways -run '^$' -bench Ways -benchtime 1x -count 3 -timeout 1h
```

Each run starts 2 exits, 12 relays and a client in network namespaces. It makes over 1,000 fetches (a new connection, a
round trip, then a 10 KB reply), then one download and then one upload, and checks every byte. The machine was a 32-core
AMD EPYC virtual machine.

On `lossy` (20 Mbit/s down, 5 up, 100 ms round trip, 30% lost each way), medians of three runs, made while other work
overloaded the machine (load average 40 to 260):

| Way | Fetch p50, ms | Fetch p99, ms | Down, Mbit/s | Up, Mbit/s |
|---|---|---|---|---|
| SOCKS5 | 224 | 271 | 12.4 | 3.10 |
| HTTP CONNECT | 224 | 254 | 12.4 | 3.08 |
| Forward | 223 | 258 | 12.4 | 3.09 |
| Whole device | 224 | 254 | 12.4 | 3.07 |
| Go package | 221 | 256 | 12.4 | 3.09 |

On an open link, medians and ranges of three runs on an idle machine:

| Way | Fetch p50, ms | Fetch p99, ms | Down, Mbit/s | Up, Mbit/s |
|---|---|---|---|---|
| SOCKS5 | 4.0 | 6.0 | 5,473 (5,135 to 5,659) | 3,601 (3,546 to 3,787) |
| HTTP CONNECT | 3.6 | 5.5 | 5,505 (5,137 to 5,732) | 3,741 (3,302 to 3,907) |
| Forward | 3.5 | 5.3 | 5,363 (5,131 to 5,457) | 3,481 (3,404 to 3,729) |
| Whole device | 4.1 | 6.2 | 4,287 (4,151 to 4,418) | 3,068 (2,887 to 3,182) |
| Go package | 2.8 | 4.7 | 5,247 (5,085 to 5,542) | 3,530 (3,473 to 3,718) |

## The client's memory

```sh
sudo go test ./internal/lab/ways -run '^$' -bench Memory -benchtime 1x -count 3 -timeout 1h
```

The client's peak resident size on Linux, in MB, with the whole network on 4 cores of the same machine while other work
loaded it. Ranges are of three runs; on `hostile`, of 25 and one. All use quic carriers. Of each figure, 22 to 23 MB
are pages of the program's file.

| Load | SOCKS5 | Whole device |
|---|---|---|
| Idle | 28 to 29 | 29 to 30 |
| Browsing, a call and a download on `hostile` | 32 to 35 | 38 |
| A download and then an upload, on an open link | 41 to 42 | 42 to 43 |
| 6 transfers, 100 idle connections and browsing, on an open link | 47 to 48 | 51 to 52 |
| 200 transfers and 250 idle connections, on an open link | 50 to 51 | 58 to 59 |

The client aims at 50 MB, and the heaviest of these loads pass that. It uses four threads, buffers less when over 32
streams are busy, and collects garbage more often as it nears the aim, which can cost hundreds of simultaneous transfers
up to half of their combined rate. `GOMEMLIMIT=off` trades memory for that speed; `GOGC` and `GOMAXPROCS` are obeyed too.
