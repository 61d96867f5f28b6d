# Two databases that took writes at once lost payments

**Found by** an independent tester of the operator's tools, a model: `former-primary-loses-payments`.

**How it showed.** A former PostgreSQL primary came back beside the promoted one, and one of two instances restarted and took it. 8 of 160 confirmed extensions were lost.

**Cause.** Only the database's lock kept instances apart, and there were now two locks. One instance could also have connections to both servers, so it fetched others' changes into one and made its own in the other.

| Option | Against |
|---|---|
| A tally of extensions for each database | Names would still be given out twice, and idempotency keys lost. |
| Exits refuse the server with the older timeline | It does not cover two servers that were never copies of each other, or two SQLite files. |
| **Exits lease the log to one database at a time** | A crash in mid-batch holds up the next database for 3 s. Chosen. |

**Fix.** The service already asked the exits before each batch whether others had written. That call now also takes a lease, which the call that stores the batch ends, so there is no further round trip.
Half of the exits are enough for a lease if they include the first, and none of them has lately heard of another database. Otherwise it takes more than half, or all that answer.
A batch that outlasts its lease asks the exits before its commit, and is dropped if a rival has come meanwhile.
A tester of the fix, a model, showed the need for the first exit (`quiet-databases-each-take-half`) and for that question (`stalled-primary-overwrites-payment`).

With only the lease, the case still lost 9 of 160. Every transaction of a fetch or a batch must now find the database in the same life, and the pool closes its idle connections when the life changes. The case then lost none.

**Cost.** With two exits, each batch waits for the first, and for 3 s when that falls silent. There is a new call between the service and the exits. An exit of an earlier release is asked in the old way, and refuses nobody.
Two databases that each reach only their own half of an even number of exits are not kept apart. To insist on more than half would stop the service whenever one of two exits is down.

**Tests.** `TestExtensionsThroughTwoDatabasesBothCount` now runs two services on real exits. It used to merge two crossed rows, which no longer arise. `TestTwoDatabasesCannotEachLeaseFromTheirNearHalf`, `TestABatchThatStalledPastARivalsLeaseIsNotCommitted`, `TestTheLogIsLeasedToOneWriterAtATime`, `TestAnInstanceWithConnectionsToTwoPrimariesLosesNothing`.
