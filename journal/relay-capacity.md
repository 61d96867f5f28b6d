# Fitting a relay into one core and 256 MiB

The goal was 3,000 carriers and 500 Mbit/s. `BenchmarkDownload` runs a real relay process against real carriers.

## No queues

The goroutine that reads a batch also sends it on, and a UDP send that would block is dropped. The alternative, a queue
and a writer for each carrier, costs a wake-up per packet and hides congestion from the session, which is the only
party that can act on it. Only tls carriers have a queue, because TCP can block.

## What the benchmark found

1. **Refused dials.** With 200 quic dials at once, some got CONNECTION_REFUSED. quic-go holds 32 connections for its
   accepting goroutine, which on one core waits behind the handshakes. Each refusal would cost a client one of its six
   dials a minute. With 16 accepting goroutines, all 3,000 passed. Even 32 refused some of 84 dials at once on two cores that
   other programs shared, 35 times in 36 runs. With 256 none was refused in 45.
2. **Memory that outlived its connection.** The peak was 175 MiB, for carriers that should take 8 KB each. We first
   blamed the handshakes in flight, but dialling 10 at a time still gave 173 MiB. The heap was full of closed QUIC
   connections, about 25 KB each, which the HTTP/3 server's idle timer kept alive for 75 s. Without that timer the peak
   is 58 MiB at 10 dials at a time, and 82 at 200.
3. **The kernel is the rest.** With one packet a burst to random carriers, offload has nothing to work on. System calls
   were 68% of the profile, and 500 Mbit/s took nearly the whole core. With bursts of eight it took half. On loopback
   the sender also pays for delivery, so a real network card may do better; that was not measured.

## What falls short

- Over tls, single packets to 3,000 carriers reach about 350 Mbit/s. Each is a TLS record and a write of its own.
- One quic carrier tops out at 3.3 to 3.8 Gbit/s, with half of the time in AES-GCM. A second goroutine could split
  opening from sealing, but a session spreads a download over up to four relays, so it was left.
- 3,000 quic dials in the same instant need over 5 s of the one core, and 45 of them passed the 10 s limit (peak
  157 MiB). For scale, 120,000 redials spread over 360 relays are 333 each.

## When a drain is over

The first plan was to wait until the carriers had closed. But a quic client leaves without a word, so nearly every drain
would have run to its limit. The relay waits for 3 s without data instead. In a run with five relays, a download, pages
and a call, the client closed its carrier within 2 ms of the first notice, the relay stopped 3.1 s later, and none of
113 streams broke.

## Each kind of carrier, at the first release

On a busy 32-core AMD EPYC. The cost to a relay that is held to one core and only echoes, on loopback. An echo is one 1,150-byte message in and out,
and the rates are the medians of three runs, for a second of processor time.

    go test ./internal/carrier/endpoint -run '^$' -bench Relay -benchtime 1x

| Carrier | Heap and stack, idle | Goroutines | Echoes, 16 carriers in bursts of 16 | Echoes, 500 carriers one at a time |
|---|---|---|---|---|
| quic | 4.3 KB | 0 | 318,000 | 71,000 |
| tls | 13 KB | 1 | 195,000 | 28,000 |
