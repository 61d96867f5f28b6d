# A name under a second search domain is not found

**Found by** an independent tester of `--tun`, a model. **It is open.**

**How it shows.** With `search a.example b.example` and no `--dns`, `wiki` gets the stand-in of `wiki.a.example`. If only `wiki.b.example` exists, the connection is reset
as `no_such_host`.

**Cause.** A resolver moves down its list when it hears "no such name". The client gives every name a stand-in at once, and the exit looks it up only at the connection.

| Option | Why not |
|---|---|
| Ask the exit whether the name exists | Right, but the wire has no look-up. A stream opened only to find out would reach the destination twice. |
| Ask the network's resolver | The name would leave in the clear. |
| After `no_such_host`, try the next domain | `wiki.a.example`, asked for in full, would then reach another host. |

`--dns` gives real answers, and with them the whole list works.

**Test.** `TestANameIsFoundUnderItsSecondSearchDomain`. Its case with stand-ins is expected to fail.
