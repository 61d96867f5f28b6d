# The device was not served while a short address was fetched

**Found by** an independent tester, a model.

| Case | How it showed | Cause |
|---|---|---|
| `tun-address-never-fetched` | A router that asks its own dnsmasq stayed offline for ever | The look-up of the address's name goes round a forwarder by a probe, which must be read from the device. That was served only once the client had its link. |
| `stop-in-fetch-lifts-kept-kill-switch` | SIGTERM lifted the switch in spite of `--keep-kill-switch` | The flag was read only after serving. For the same reason a stop did not lift a switch that a crash had left on. |

**Fix.** The device is served from the moment that it has the routes, and a client that is yet to start counts as an outage. One function decides on the switch at every end.

**Cost.** With `--keep-kill-switch`, a start that fails after it has turned the switch on now leaves it on. Tunnelled UDP is refused during the fetch.

**Tests.** `TestTheDeviceAnswersLookUpsDuringAFetch`, `TestAStopDuringAFetchKeepsAKillSwitchThatIsToBeKept`.
