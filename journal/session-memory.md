# Lending memory to sessions

## The problem

Bytes that the peer has not confirmed cannot be dropped, and a session may hold
them for five minutes with no carrier. One fast download wants megabytes. Five
thousand at once cannot all have that, and which ones will vanish is not known.

## Options

- **A fixed buffer each.** 1 GiB over 5,000 is 200 KB, which limits a download on
  `lossy` to about 2 Mbit/s even on an empty exit. Rejected by arithmetic.
- **A share of what is free**, as switches do. It adapts, but loans are not
  returned: if sessions borrow a 64th each and vanish in turn, 500 of them leave
  nothing. Rejected by arithmetic.
- **Half split evenly, half by a share of what is free** (kept). Whatever the
  others do, a session can have half the pool divided by the number of sessions.

## Credit that lapses

Credit cannot all be backed by memory, or every new stream would reserve its
window. So credit is a hope, memory is taken when a frame arrives, and a frame
that finds none gets no receipt. The design first said that credit only grows.
Then a refused sender resends at full rate for ever, so a window frame carries a
version that grows and a credit that may shrink.

A test with 511 unread streams found that this was still not enough. Each stream
recomputed its credit from pages that it already held, offered it again, and was
refused again: 1 MB/s of waste for ever. The refusals also looked like 95% loss,
and took the rate down to 2 Mbit/s for every other stream. Now a refusal drops
that stream's window to the floor and reviews all the others at once, a window
grows only if its reader reads, and the first window shrinks as streams multiply.
The same test now settles in 2 s and then sends nothing.

With 100 uploads and 100 downloads at once, the uploads took the client's whole
loan and downloads got an eighth of their rate. Each direction may now take two
thirds of a session's share, and one stream three quarters of that.

## The cost

Under 30% loss a window must cover about eight round trips, because everything
waits behind the unluckiest packet. The client's whole process is kept under
50 MB, so on a lossy link of 500 Mbit/s and 100 ms, memory limits the download
and not the link.

When the window is the limit the link has room to spare, so such a stream gets
repair throughout, and holes no longer hold the window. In the model, with the
client's 20 MiB pool, that took 500 Mbit/s at 30% loss from 113 to 155 Mbit/s, and
200 Mbit/s at 400 ms and 10% loss from 30 to 56.

## Memory that follows the link

With real processes those were 37% and 24% of the ceiling. The model's origin writes in no time, so its stream was always
seen to be held by its window; a real one is not, each time new credit comes, and lost its repair. That state now lasts
two round trips. Stronger repair with it was measured at 66% and 50%, and a fixed pool of 160 MiB at 77% and 76%.

A fixed large pool would let a few hundred unread streams fill it on any link. So the pool stays at 20 MiB, and stretches
to 48 times the payload of a round trip: twelve for a window, of which a stream gets a quarter. The limit is the embedding
program's, 20 MiB unless it says otherwise, and 256 MiB in the command. `larchway lab bench sweep-rate-500 sweep-far-fast`
then gave 76% and 72% (two runs each, on 8 cores), and with a window that covers lost receipts 83% and 75% (three, on 16).
