# A list of domestic sites

## The problem

A trial as a new user showed that neither app takes rules for sites, so a domestic bank sees a foreign address and refuses it. Android could only leave out whole apps, which is no help in a browser.
The command had `--direct-file`, but each user had to find a list and keep it fresh.

## How the list travels

None of the options that lost was built. They were ruled out by size.

| Option | Why not, or why |
|---|---|
| In the link | A link is already too long at 532 to 1,750 characters, and a change would need a new one. |
| With the relay list, in the session's own messages | Every client would pay for up to 1 MiB, also those that never turn it on, and in the moment when it has just connected. |
| At the short address or a mirror | The fetch goes outside the tunnel and costs a dial, and a network need not have either. |
| **A stream that the exit answers itself** | It has flow control, repair and failover for nothing, costs no dial, and needs no new frame. An earlier exit takes it for a look-up of a name under `.invalid`, and answers in five bytes at most. |

Between the operator and the exits it is one cell of the signed log. A row for each name, as denials have, would make small changes cheap, but then the client could not check the whole against one signature.
Exits copy the cell only when its stamp has risen, since they look at the log at every change of the fleet.

The client fetches nothing until the user turns the list on or asks to see it. So the apps cannot hide the switch on a network that has no list, but a user who does not care pays nothing.

## Precedence

Adding the list to the user's own set of rules would have been least work. There the most specific pattern wins, so the operator's `bank.ru` would have beaten the user's `--tunnel ru`.
The list is therefore a second set, which is asked only if no rule of the user's matches. A listed name must also pass the user's rules for addresses, which the code did already for `--tunnel-only`.

A name under a listed top-level domain is anybody's to register and to point at 127.0.0.1 or the user's router. So a listed name that leads to a private address is tunnelled.

## How wide it may be

Refusing every top-level domain would refuse the most useful line of a Russian or Iranian list. Allowing only countries' would still allow `io`, `me` and `tv`, and refuse `moscow`.
So there is a short list of worldwide ones that are refused, a limit of 64 on the others, and every whole one is named beside the switch. For ranges, a limit on each is not enough, since 256 ranges of /8 are a default route. Their sum is bounded too.
The bounds come from rough knowledge of China's share of addresses. No public list was fetched to try them.

## What went wrong

The first version published a list that no exit served. Exits wake only for entries that could bar somebody, and the list is not one. The Android test missed it, since it denied the origin after publishing, which woke them.
The test with 100,000 names did those steps in the other order, and failed.
