# A domestic hop

## The problem

Where only domestic addresses answer, no relay can be reached. A relay cannot simply be put inside the country, since it knows every exit's address and its trunk is not disguised.
An earlier trial put a client with `--forward` behind a plain TCP listener, and got a fetch p99 of 0.45 s at 30% loss, against 0.62 s for kcptun and 1.40 s for a domestic relay.
But its account could ask any site for the exit's address, and it carried no UDP.

## How an exit knows a hop

| Option | Why not, or why |
|---|---|
| A new term of accounts, beside a pool for the gates | Not built. The two could disagree, and an ordinary account in the gates' pool would be a hop that is not confined. |
| A pool whose name has a prefix such as `hop.` | Not built. A released network may have such a pool, and its users would lose every site. |
| **The pool `hop:NAME`**, with a character that no pool could have | Chosen. One fact says which gates the account learns, that it is confined, and to which inner relays. Tokens and the log keep their formats. |

The hop asks for `inner.invalid` at the port on which the user came, and the exit puts the relay's address in its place. So the hop needs no list of relays.
An exit's UDP flow takes datagrams from anybody. Whoever holds a hop could then send to each suspect address and see which delivers, so a hop's flow drops all but its relay's.

Three other ways by which an account learns addresses had to be closed: mirrors in its link, cells from the accounts service, and a move from another pool.

The test that searches a hop's memory found every node's address there in about one run of three on a busy machine. No exit had sent them. The shared listener looks for an application's own socket,
and so reads the addresses of all network namespaces, which in the lab are the other nodes. A hop's users are never on its machine, so it no longer looks. That test then passed 12 times in 12, where 4 had failed. The waits below are from before that change; one user's p99 after it was 586 ms.

## How users learn of it

An inner relay keeps its real address in its record, and lists endpoints at the hop. The other choice was to make the hop's address the relay's own, and give exits the real one in a sealed setting.
That would serve older clients, but the relay would be judged, and moved, by an address that is not its own, and two ports would need two relays. The price is that users can read the real address, which only exits call.

An inner relay sees every carrier come from an exit. Its endpoints are therefore marked as proxied, and it counts as blind, as behind a CDN. Passing the user's network on was left out, since the hop would have to say who connects.

## quic inside the session

All figures here are from `larchway lab hop` on three virtual cores, of which the host took 30 to 50% back. They are single runs of 12 to 40 s, so only large differences mean much.

| One user's carriers, and the border | Fetch p50; p99, ms | Download, Mbit/s |
|---|---|---|
| tls, clean | 278; 351 | 11.2 |
| quic, clean | 316; 378 | 2.3 |
| tls, lossy, two runs | 258; 463 and 344; 1,022 | 8.0 and 5.7 |
| quic, lossy, two runs | 404; 869 and 530; 972 | 0.46 and 0.15 |
| quic, lossy, with no repair or resending of large datagrams at the hop | 785; 2,647 | 0.10 |

The first version offered both kinds, and clients prefer quic, so most users would have had the slow rows. We believe that the user's controller takes the hop's pacing and repair for a queue, but did not trace it.
The last row tested the guess that a bare lossy link would suit it better. It does not: a datagram of 1,232 bytes spans two packets of 1,183, so half are lost. That trial changed two conditions, in `draftPayload` and `pieceLost`.

Datagrams also go ahead of the users' turns. Beside one user with eight downloads, five who browse had a fetch p50 of 312 ms if he used tls, and 936 ms if he used quic, though their load was twice as high in that run.
So quic is offered only with `--hop-udp`, and the hop opens no UDP port without `--udp`. Still to try: datagrams framed in a stream for each user, which would share the turns and the streams' repair.

## Ports, and the way out

A third port gained nothing: fetch p99 was 649 ms, against 576 ms with two, in one run each. With twenty users it was 886 ms, and the hop sent 5.6 bytes across the border for each that they sent it.
Their receipts and pings are tiny flights, and probably each gets a short flight's repair. That is the first thing to look at for more users.

## Two ways round the checks

The checks of addresses knew only nodes. `setup --accounts-only` on the hop's server passed them all, left a delegated key there, and made the hop the mirror of every link in every pool.
Now the folder keeps mirrors and pages off the addresses of hops and gates, whichever comes first. The folder knows only the addresses that users dial, so `setup` also refuses any server on which it finds a hop's link.

`--leave-by` binds the hop's sockets, but the kernel's answers for a closed socket follow the routes alone. With the domestic line preferred, six restarts and two losses of the dish sent 57 ICMP errors and one reset
by that line, each from the dish's address to a gate's. The first test had only cut the dish, and so nothing came in to be answered.

| Option | Result |
|---|---|
| Keep closed sockets' ports open, as a client with two uplinks does | Not built. It cannot cover a crash or a restart. |
| Have the hop add a routing rule | Not built. It would need `CAP_NET_ADMIN` in the process that strangers reach. |
| **Give the domestic line a table of its own, and refuse to start where answers would go astray** | Chosen. After a restart under load, no packet for a gate left by that line. |

## A second measurement

These runs came after tls carriers had changed, on three cores that several runs shared and of which the host took about a fifth.

- One user's fetch p99 was 601 and 705 ms, with medians of 357 and 367 ms. So the median alone is near the target for the p99.
- With the gates in use blocked, the download stalled for 2.5, 2.7, 3.5, 3.6, 3.6 and 4.5 s. The hop dialled within 0.1 s of abandoning its carriers each time, and that one handshake took 0.3 to 1.6 s at 30% loss.
  A carrier that is already open to a fifth gate would save that, but a session holds four.
- Two runs of the test lost 14 and 87 requests, and so did two of seven more runs whose events were kept. In both of those, the fifth dial of the hop's first minute was given up after 0.9 s.
  The sixth came 29 and 38 s later, over tls, and failed too. Service was back 41 and 40 s after the carriers were abandoned. A young client has the same issue. A hop that has run for over a minute was not measured.
- Five users made the hop send 6.2 bytes abroad for each that it received from them, in packets of 326 bytes on average. That counts its receipts for their downloads, and was 22% of what was sent to it from abroad.
- Nine users who wanted 1.8 Mbit/s of a clean border of 1.2 had a median fetch of 11 s. Refusing newcomers' connections is not enough, since users who are already connected cause that, and a refused client spends its dials.

## What went wrong in measuring

The first load for 50 users came to 18 Mbit/s, on a link that carries 14 after its loss. It is now 0.2 Mbit/s each, on a border of 100 Mbit/s.
Even so, 50 clients and the middlebox used all of the three cores, and the run collapsed. In the collapse, users sent the hop twice what they received, and the hop's repair nearly tripled that.
Four runs at once on the same cores made a clean link look thirty times slower, and were discarded.

## Fifty users, and buffers that took a session's memory

On a quiet AMD EPYC with eight cores for each run, 50 users who browse had a fetch p99 of 1,348 to 1,487 ms in four runs, against a target of 1 s. Their median page took over 5 s, though the cores were mostly idle.
Twenty users, on another machine, had 239 ms and 584 ms. So something ran out between the two.

    sudo larchway lab hop --users 50 --seed 1 --profile lossy,rate-down=100M,rate-up=100M

The first guess was the controller. A trace showed it taking the link of 100 Mbit/s for one of 25 to 50, since the delays' scatter of 1 to 3 ms passed for a queue. With 6 ms more of target it found the link's rate, but the slowest pages still took 11 s.
Pages were slow on a border with no loss too. So that estimate is wrong, and is unchanged, but it was not the cause.

Each user's carrier was moving about 100 KB a second, and the exit's session for the hop had no memory left to borrow. It held 15 MB, of which its streams' bytes were under 0.1 MB.
The rest was lent to the kernel's buffers of its 100 connections to the inner relay. A buffer repays only after 5 s of silence, which a carrier in use seldom has, and each loan had only to leave as much again as it took.
With no headroom, a stream may hold only its floor of 16 KiB. Now a session's buffers together may take three quarters of its share. No other fraction was tried. A session with a few fast streams seldom reaches this one, since one loan is at most half of what is free.

These six runs of 60 s were side by side on that machine, with four cores each. No fetch failed, and no stream broke.

| Seeds 1; 2; 3 | Before | After | Target |
|---|---|---|---|
| Fetch p50, ms | 263; 254; 274 | 222; 227; 224 | |
| Fetch p99, ms | 1,466; 1,242; 1,373 | 249; 339; 265 | 1,000 |
| Page p50, ms | 5,606; 5,193; 5,350 | 646; 770; 730 | |
| Page p99, ms | 19,284; 16,627; 17,950 | 1,084; 1,542; 1,073 | |

`TestManySocketsBuffersLeaveTheirSessionMemoryToSendWith` fails without the limit. A hop's session still has only the share of any other, so more users on a fuller exit may meet the floor again. That was not measured.

## Blocked gates on a quiet machine

Twelve runs of `lab hop --block-gates --for 24s` on 2cb55afb had two cores each, and seeds 1 to 12. No request failed, and no stream broke.
The download's longest stall was 2.32, 2.32, 2.53, 2.56, 2.57, 2.58, 2.67, 3.08, 3.29, 3.37, 3.39 and 3.43 s, and the slowest fetch took 2.6 to 4.3 s. So the target of 3 s was **missed in five runs of twelve**, and a busy machine was not the cause.
