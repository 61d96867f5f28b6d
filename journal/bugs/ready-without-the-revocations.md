# Exits that were ready without revocations which relays held

**Found by** an independent tester of the operator's tools, a model: `wiped-exits-serve-revoked`; and by a flaky test, `TestRelaysBringBackWhatEveryExitHasLost`.

**How it showed.** After all exits had lost their disks, revoked accounts were served for up to 29 s, while slow relays brought their parcels.

**Cause.** An exit took one second with no news for the end of the parcels, and never waited over 15 s.

**Fix.** An exit waits for each relay whose parcels differ from its own, for as long as any relay brings news. Its peers wait with it. That wait ends after 15 s with no news, since a seized relay can claim anything.

So a relay also keeps a tally, which an exit has sealed, of the accounts that its parcels revoke. An exit that is shown a higher tally than its own count is not ready, with no time limit, even if it had been ready. Tallies count for a minute from the first relay's call, and not at all once the exit has copied a peer that is past that minute. Otherwise a server that was seized with an exit and a relay could stop the whole fleet.

A push now starts with pages of 16 KiB, since one of 256 KiB could never arrive within its 10 s on a very slow line.

**Cost.** A cold start on empty disks lasts as long as the parcels take. If the only relay that has them is lost meanwhile, the exits wait for `fleet sync` or its retirement.

**Tests.** `TestAnExitIsNotReadyWhileARelayHoldsRevocationsThatItLacks`, `TestARelayIsWaitedForWhileItsParcelsCome`, `TestOnlyAnExitCanMakeATally`.

## Suspensions and other terms

A tally at first counted only revocations, so a relay that stalled for 15 s could leave a suspension out. It now also has the stamp of the relay's newest entry, and the relay takes it up as its parcels arrive, where it used to wait for its next call.
An exit that is catching up, and is shown a later stamp than its own, waits until some relay with such a tally has brought all its parcels, or its own log is whole and as late.
To wait only for that entry would not do, since parcels come in random order. An exit that is already ready stays so, because beside a busy shop some relay is always a moment ahead.

**Cost.** A tally has 8 more bytes. An exit of an earlier release takes such a tally for none, and gives the relay one of its own.

**Test.** `TestAnExitIsNotReadyWhileARelayHoldsASuspensionThatItLacks`.
