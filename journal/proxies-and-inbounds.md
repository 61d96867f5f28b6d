# Marzban's proxies and inbounds

**The problem.** The API ignored `proxies` and `inbounds`, answered with empty ones, and listed no inbound. In Marzban 0.8.4 (`app/models/user.py`, `crud.update_user`) two changes to them take access away.
A new id or password ends the old one, and an empty list of tags in a change excludes all of that protocol's inbounds. We confirmed both, and the link went on working.
A request's `excluded_inbounds` is not read there at all.

| Option | Verdict |
|---|---|
| Refuse the fields | Marzban insists on a proxy, so every bot sends one. |
| Refuse tags that we do not list, as Marzban does | Public bots have tags such as `VLESS-Reality` written into them, and the fourth release's manual says that they are ignored. Their sales would fail after an upgrade, and the operator's only cure would be to declare the tag, which changes nobody's access. |
| Take a tag for a pool | A bot that picks all listed inbounds would ask for every pool, and an account has one. |
| Replace the link when an id changes | In Marzban the subscription's address outlives a new id, so a bot need not send the customer anything. Our link is that address too, and the customer would be locked out. |
| **Every tag names the one way in. Keep and show the choice, and refuse those two changes** | Built. A bot that sells and renews with the same tags goes on working. |

Marzban draws a new id whenever a change names a protocol without one. We keep the old, since such a renewal does not mean to shut anybody out. An id that was never given is derived from the account and its link, so it takes no room and changes at `revoke_sub`, as there.

**What it cannot tell.** An account from an earlier release or a command has no stored id, so the first that it is given is taken. A shop that uses a tag for a lesser service gives the whole one. The manual points it to pools.
