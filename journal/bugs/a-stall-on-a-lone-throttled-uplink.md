# A stream stands for just over 5 s on a lone carrier whose way up is throttled

**Open.** It is in release 0.5 too.

**Found by** `TestAHopsUsersComeThroughChaos`, on a busy machine. It broke `P4.progress` in 1 of 11 runs with release 0.5's program, and in 1 of 20 with a later one. The stalls were 5.1 and 5.2 s.

**What the history shows.** Only the first run's was kept. The client is not the hop. At 11.6 s its busiest carrier is throttled to 64 kbit/s on the way up, for 10.7 s. Its other relays stop, or are paused from 18.6 to 21.9 s, and at 22.6 s the one that comes back is throttled too.
A stream that began at 19.5 s, with 13 KB to send, got its first byte at 24.6 s. The link lost 10% of packets, and the client had its other streams on the same carrier.

**Not tried.** We did not find where in the client those bytes waited, and made no attempt. The test does not excuse the stall, so it can fail now and then.

The later program also took 78 to 91 s to end that test in 11 of 19 runs, where release 0.5's took over 77 s in 1 of 11. The first client's history is the same in slow and quick runs, so we guess at the hop's users' dials. That was not traced.

## In CI

The test then failed in CI on 8ba83680, on a machine that did nothing else. P4 broke four times, for up to 8.7 s. The shortest stall began about 2 s after the second throttle, which slows both directions, and was of a download of 46 bytes. That run's history was not kept.
Beside other tests it has failed in 3 of 4 runs, once by `P4.abandon` on an overloaded machine. By itself it passed 19 of 19. We do not know whether the fixes since release 0.5 have made it likelier.
