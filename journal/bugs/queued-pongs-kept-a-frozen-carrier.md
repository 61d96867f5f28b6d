# Queued pongs kept a frozen carrier

**Found by** a sweep of the simulator's seeds.

**How it showed.** A throttled carrier froze, was abandoned, and revived on pongs that were still in the throttle's queue. It was abandoned again only 4.1 s later.

**Cause.** On a route too slow for three seconds, each pong gives a carrier more time. The queued ones did so too.

**Fix.** Pongs of pings from before its first revival give it none. Later revivals are spared that, or a route with a round trip of 4 s would fail for ever.

**Cost.** By the code, a carrier whose route has become that slow is abandoned once more before it is given its time.

**Tests.** `TestPongsFromBeforeARevivalGiveACarrierNoMoreTime`. `TestQueuedPongsDoNotKeepAFrozenCarrier` is the seed, which other changes can send another way.
