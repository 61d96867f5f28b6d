# Requests that follow each other on one stream

## The problem

The main job's fetch is a new connection. A browser makes most requests on an old one, over HTTP/2, and often because the last reply named the next. Chromium doing that
on `lossy` had a median of 123 ms and a p95 of 264: one request in twenty waited for a resend.

A reply gets the strongest repair only if its stream's *flight* is under 16 KiB. That count halved every 150 ms of rest, so with a reply every round trip it never emptied,
and the stream passed for a long transfer. The shorter the round trip, the worse.

## Options

`larchway lab model --job chain --pool --seeds 6 --for 60s`, with replies of 1 to 16 KB. `busy-chain` has a download beside it. Each cell is the p99 in ms.

| | `lossy` | at 30 ms | at 300 ms | 5% loss | `lossy`, busy; its download |
|---|---|---|---|---|---|
| The half-life alone | 260 | 122 | 352 | 237 | 247; 11.97 Mbit/s |
| **A rest of three quarters of a round trip also ends a flight** | **114** | **44** | 340 | **109** | **122**; 11.77 |

Such a stream now sends 3.35 bytes for each of payload, as new connections do, where it sent 2.81. The main job's wire bytes went from 1.773 to 1.775, and a video's from 1.665 to 1.677.

We also tried stronger repair for every longer flight, which accepts a 5% chance of a resend. At 2% and 0.5%, a lone page's p95 went from 0.79 s to 0.77 and 0.76, and its wire bytes
from 2.02 to 2.05 and 2.12. That was not kept, so a reply of 30 KB still takes a second round trip about one time in twenty-five.
