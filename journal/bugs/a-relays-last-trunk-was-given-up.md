# A poor trunk was given up though its relay had no other

**Found by** an independent tester, a model (`poor-trunks`). It came with the probes of trunks, and was never released.

**How it showed.** The way between an only exit and its relays lost 60% each way, or dropped datagrams of over 1,200 bytes towards the exit. Release 0.5 served every fetch within 0.1 s on both. With probes, all
traffic stopped after 10 to 30 s, for as long as the fault lasted. The same happened with two exits that both had the fault.

**Cause.** An exit fell silent on an unfit trunk so that its clients would go elsewhere, whether or not there was anywhere to go.

**Fix.** Only the relay knows whether it reaches another exit, so it asks for probes only while it does. It pings when that changes, and the exit then uses the trunk again at once.
Asking the other exits would not do, since they may share the fault.

| 50 s of the fault | Longest fetch in 0.5 | Before the fix | After it |
|---|---|---|---|
| One exit, 60% loss each way | 0.1 s | 24 s, to the run's end | 0.1 s |
| One exit, no large datagram towards it | 0.0 s | 32 s, to the run's end | 0.0 s |
| Two exits, 60% loss each way at both | 0.2 s | 15 s | 0.2 s |
| Two exits, no large datagram towards either | 0.0 s | 29 s, to the run's end | 0.8 s |

**Cost.** Where all exits have the fault, a session can still fail over in vain, which resets its streams. `fleet status` does not show the fault on a relay's last trunk.

**Test.** `TestARelaysLastTrunkIsKeptHoweverPoor`.
