# A hop's users on tls stood for minutes

**Found by** a run of `lab chaos --clients 2 --hop-users 6 --relays 12` at 10% loss before release 0.5 (seed 95130, 450 s). Two users fetched nothing in the 130 s after the last fault, and kept abandoning and reviving their carriers.

**Finding it again.** That seed held for its whole length, once before the fixes with a quarter of the flows freezing and once after them with none. So did a run with the hop on tls alone. The report had guessed at an overload, so we narrowed the hop's line. This fails in the same words, with release 0.5 too:

    sudo larchway lab chaos --clients 2 --hop-users 6 --relays 12 --seed 95130 --for 120s --faults flows \
        --profile tcp-only,loss=10%,rate-up=400k,rate-down=1500k

The hop's way up was full. After 200 s, two users on quic had received 1.9 and 3.0 MB, and one on tls 17 KB. We cannot prove that the first run had the same causes, since its logs are gone.

## The cause that is fixed

Datagrams go ahead of streams up to half of the controller's rate. On tls carriers that rate can be far above what the paths carry, so the datagrams of the users on quic took nearly all of the hop's session.
In a shared session they may now also lead streams by only 16 KiB of what has really left. In `TestDatagramsThatOverfillTheLinkLeaveAnotherUsersStreamsHalf` the stream moved 64 KB in 20 s before, and 314 KB after.

We also guessed that a backlog of datagrams keeps a stream's open back for good, and let signals count as streams do. The guess was wrong: in eight runs of the model every request was answered either way, and at best 0.4 s sooner.
The change touched every client, so it was taken back. It is in the commit "Keep a shared session's datagrams to half of what really leaves".

**Cost.** Beside busy streams on tls carriers, a shared session's datagrams now get the half that the manual states, where they got up to nine tenths.

## What is still open

The run above still fails. Each user on tls now gets about 3 KB/s up, and the three whose programs want far more make little of it: one had received 65 KB after 200 s, with about 100 KB sent on each of its carriers.
The hop takes a carrier's bytes at once and passes them on slowly, so the round trip grows to 10 or 20 s. The user abandons the carrier after 2.7 s and dials another, which shares that user's turns with the backlog of the old ones.

We tried having the user send as it does behind a proxy that ends TCP. That cut what each carrier took to about 30 KB, but four users then fetched nothing in place of three, so it was not kept. It was one condition in `planSkipping`.
Two ideas are untried: the hop could drop the backlog of a connection that its user has closed, and a client could wait longer for a carrier through a hop whose own TCP still answers.
`TestEveryUserOfASaturatedHopCanStillFetch` is expected to fail.
