# Fetching offsets after the epoch has ended

## The problem

A Welcome holds the final offsets of about 200 streams, and a gateway or a hop can have 20,480. The client fetched the pages one after another before it served anybody, so 7,000 streams cost 35 round trips.

## The options

Only the last was built, so the figures for the others are arithmetic.

| Option | Round trips before service, with 20,480 streams | Why not |
|---|---|---|
| Count the deadline from the last page | 103 | It cures only the failover that never ends |
| Ask for several pages at once | 5 on four carriers, and 18 on one | An exit keeps six answers for a carrier. One carrier at 300 ms is still over 5 s |
| Ask only for pages with unconfirmed bytes | 1 if all are idle, and up to 103 | One stream in 200 that sends a keep-alive needs every page |
| Send the rest in the session, as notes | 1 | A note holds one page at a time, so dead streams would hang for 30 s. An expired session has no notes |
| **Open the epoch at once, and fetch the rest beside it** | 1 | |

The last includes the first three. Its audit asks only for pages that hold a stream in doubt, four at a time on each carrier, and gives up after 4 s of relays' answers with no page.
When pages run short it asks for the same ones on every carrier, so it needs no timer for a carrier that freezes.

## What it needed

- The exit keeps the table of the epoch that it took over. Later pages come with the verdict `stale`, which has no keys, so they do not push the offers for spare carriers out of those six answers.
- The audit keeps its own copy of the Hello. It therefore works after the session has taken a new identity, and expiry and the end of an account use it too. The search lost its paging, and its third intent.
- Only the primary may say that a list is complete. Otherwise any exit that is asked could make the client state an exact offset of zero.
