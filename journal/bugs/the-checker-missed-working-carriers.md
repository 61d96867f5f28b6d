# The checker missed two kinds of carrier that worked

**Found by** a developer, a model, in sweeps of new seeds. The client was right in both.

| Seed | How it showed | Cause | Test |
|---|---|---|---|
| chaos 5300446 | A failover from a paused exit was called needless. | The client's only carrier was dialled while its relay was down, and answered once that was back. The checker held that the relay had forgotten it, so that the client could know nothing. | `TestTheCheckerKnowsACarrierThatWasDialledWhileItsRelayWasDown` |
| censor 910303 | A dial was demanded in 30 s, through 12 s of which two carriers worked. | It looked at each flow at the moment of its thaw, which still counts as frozen. | `TestTheCheckerSeesAThawThatNoOtherRecordFollows` |

A crash now counts only if it lasted until the carrier was up, and a flow is also looked at just after each record. Both seeds were seen to fail without that. The checks of the limit on dials use neither rule.
