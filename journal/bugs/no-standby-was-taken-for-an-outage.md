# A tunnel with no standby was taken for an outage, and a name leaked

**Found by** an independent tester, a model.

**How it showed.** In the state `no_standby`, a guest's search for `secret.live.corp.example` went to the provider if the exit's resolver was slow (`no-standby-leaks-guests-name`).

**Cause.** The resolver took every state but `connected` for an outage, in which it gives a doubtful direct name the benefit of the doubt.

**Fix.** `no_standby` and `limited` are no outage. **Cost.** In those states a doubtful name waits up to 3 s for the exit, as it does in `connected`.

**Test.** `TestATunnelThatLacksAStandbyOrSpeedHasNoOutage`.
