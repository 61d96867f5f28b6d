# Hiding loss took a working link away

Found by an independent tester of the carriers, a model, in three ways. Release 0.4 passed all three. [When to skip holes](../when-to-skip-holes.md) has the options.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `cut-for-holes-never-learns` | A box cut each connection at its third skipped hole. Streams stood for 44 to 56 s of every minute | One carrier that had outlived one hole overruled every suspect | A carrier that fails within a minute of a step in its skipping is a suspect. Three stop the asking, unless one outage explains them all. Open carriers then take their requests back |
| `check-that-passes-the-test` | A box passed the test and dropped the real acknowledgements. Streams stood for 14 to 48 s | Going back only called for more tests, which passed | The relay refuses the path once the peer was stuck twice in a row from the first hole on, or four times within about a minute |
| `root-client-takes-test-for-ack` | An idle carrier had 30 to 65 packets a second, for good | Our own TCP took the test for an acknowledgement, and the request outlived the kernel | Our TCP drops a test, as a kernel does. Neither end keeps a request once the client has left its kernel. A peer that took a test is also known by its resends, so that an idle client of 0.5 is freed |

Each case passed twice afterwards. Four carriers were cut in all, the last at 10 s in one run and 61 s in the other, and idle carriers had 0.3 to 0.7 packets a second.
The lesson can still cost the first minute, most likely when that minute's dials are spent: behind the check the longest wait was 2.3 s in one run and 55 s in the other. From 90 s on it was 0.1 s in both.

**Cost.** Two outages within ten minutes, each within a minute of the start of skipping, look like such a box. The phone then sends as with `--plain-tcp` on the carriers of the next ten minutes.
Control message 15 is new. A relay of 0.5 ignores it, and goes on skipping on that carrier.

**Tests.** In internal/pilot, `TestCarriersThatKeepFailingSoonAfterTheirFirstHolesEndTheAsking`. In internal/carrier/tls, `TestAClientThatIsBarredTakesItsRequestBackOnce`.
In internal/sys/usertcp, `TestACheckThatPassesOnlyTheTestRefusesThePath`, `TestACheckThatComesAndGoesRefusesThePath`, `TestSkippingStopsWithoutStrandingThePeer` and `TestAPeerThatRunsThisTCPFillsATestedHole`.
The outage in `TestSkippingOutlivesAnOutageOfTheWayBackAndEndsWithTheLoss` had let tests through and dropped all else, which is the second box. It now drops everything.

## Still open

A second independent tester, a model, ran `check-that-passes-the-test` eight times, and it failed four on its count of dropped segments. In four runs on cores with room, a stream stood for 54, 46, 39 and 2.8 s in the first minute. The control stood for 0.1 s.
Some stuck carriers never revive, so the relay's going back does not free them, and the minute's dials are soon spent. The cause was not traced.
The earlier start of skipping at heavy loss (317000be and b04ad1bb) may expose it: with `losses.go` and `skip_client.go` as at 8c5de39f, three runs stood for 3.6 to 4.8 s. It has no test yet.
