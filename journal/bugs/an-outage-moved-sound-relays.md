# An outage at the user's end moved sound relays

**Found by** an independent tester, a model: `outage-moves-relays`.

**How it showed.** Users with no UDP were offline for 70 s. As they came back, relays that had never been blocked took themselves for burned, spent a spare address and closed their carriers.

**Cause.** A failed tls carrier has a minute's patience, which ran from the start of the outage. So it was blamed as soon as another carrier answered. But TCP doubles its wait between resends, and had not yet asked that relay again.
The same mistake blamed a relay that answered the first resend with a reset, because it or a NAT had forgotten the connection.

**Fix.** A tls carrier that sat through an outage is not blamed until as long again has passed, by when TCP has surely resent. If that is later than a failed carrier is kept, it is closed with no blame.

**Cost.** After a real block that leaves a client with no carrier for over about 33 s, its old tls carriers say nothing against their relays. A dial to one of them still does.

**Tests.** `TestATLSCarrierIsNotBlamedUntilTCPHasResentAfterAnOutage` and `TestATLSCarrierThatWasForgottenInAnOutageIsNotBlamed`.
