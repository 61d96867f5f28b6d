# Plain loss was taken for a box that reassembles

Found by an independent tester of earlier leads, a model (`plain-loss-taken-for-box`).

**How it showed.** Both ends ran TCP themselves, on a short route with 1% loss. The wire carried 3 to 7 bytes for each that arrived.

**Cause.** Two bare duplicate acknowledgements after a hole's filling count as a sign of the box. A kernel marks its answer to a needless resend with a report of the duplicate (RFC 2883), but our own receiver did not.
A trace showed that every suspicion began so, within a millisecond of a SACK. The copies that followed drew more such answers, and hid the holes whose SACKs would have ruled the box out.

**Fix.** Our receiver reports duplicates: always at a client, and at a relay once the client has left its kernel. A phone's kernel gets no such reports, as before.

Rules at the sender were tried first, in virtual time. Cells are how many times each byte was sent, at worst, in four to six runs.

| Rule | 0.1 ms | 4 ms | 12 ms | Behind a real box |
|---|---|---|---|---|
| As before | 4.9 | 3.6 | 1.8 | |
| No such sign counts if a SACK reported the hole | not run | not run | not run | At 30% loss the median download fell from 2.0 MB to 0.3 MB |
| Take the verdict back if the flight is acknowledged with no resend | 4.9 | 1.8 | 1.8 | unchanged |
| The same, and no copies on a route under 10 ms | 1.01 | 1.02 | 1.8 | unchanged |
| Reporting duplicates, and nothing else | 1.01 | 1.03 | 1.03 | not run; the sender's rules are the same |

The case then had 1.3 bytes down and 1.2 up, against 5.2 and 6.2, and echoed 368 MiB against 99 (one run each, on a busy machine).

**Cost.** Up to 12 bytes in the acknowledgement of a duplicate. An end that talks to one of 0.5 can still be misled.

**Test.** `TestNeedlessResendsAreNotTakenForThatBox` in internal/sys/usertcp.
