# The status blamed an exit that had no fault

**Found by** two testers, both models. One saw `no_exit` for 13 to 15 s of 45 while bytes came at a round trip of 4 s. The other saw it on a device that its account's limit kept out, where the page said that the service did not answer.

**Cause.** `no_exit` was whatever was left: any waiting session beside a live carrier, any refusal, and full exits. The sentence in `detail` told them apart, but the page and the apps translate the state and not that sentence.

**Fix.** `Pilot.state` still decides alone, and each cause has a state. `refused` and `full` are new. `no_exit` needs evidence: a relay has answered a question that was asked 2 s later than any that the exit answered,
and 2 s after the last outage. Both times are those of the questions, so a delay of the link cancels out. Without that evidence a waiting session is `connected` if its exit is being heard, and otherwise `connecting`.
Relays whose pongs come too late to revive a carrier no longer count as `no_network`.

**An option that we left.** We could have ended the session's wait sooner. But that wait also dates the five minutes, and answers that the network has held back must not end it.

**Tests.** `TestAClientThatFullExitsRefuseSaysSoThroughout` demands `full` within 5 s of the first carrier, and in each of the next 90 s. `TestASessionOutlivesARoundTripOfSeconds` fails on `no_exit` in any second that brings bytes.
With two real exits that had room for one session each, three further clients all said `full`.
