# A key for each session, and one for each account

## The problem

A session's id, its epoch and the account's token were enough to join it. Every Hello carries all three, so every exit that
had served a session, stood by for it or merely been asked about it could join it at any other exit, even after being retired.
The token alone started new sessions in the account's name.

## The session

The client makes an X25519 key for each session, the join is Noise IK with that as its static key, and the id is the key's hash.
An exit needs no table of keys, and a standby's copy needs no new field.

| Option | Cost to the exit | Why not |
|---|---|---|
| Noise NK, as before | 141 µs | |
| **Noise IK** | 238 µs | |
| Noise XK | a third message | The first data packet would wait for it or have to carry it, at 30% loss. |
| NK, and a signature over the ephemeral key | not measured | A handshake of our own making. |

(`go test -bench ExitHandshake ./internal/join`, one run each on a busy machine.) A live session's later joins no longer have their
token checked again, which wins back part of that.

IK lets whoever holds an exit's key forge a *first* message to that exit. Only one thing acts on a first message alone, the flag
that ends an epoch, and that exit could end the epoch anyway.

## The account

A new token names an Ed25519 key, whose seed is in the invite and goes nowhere else. It signs the session's id once. The signature is
of no use without the session's private key. The authority derives the seed from its own, so it stores nothing new. A link grows by about 100 characters.

Old invites have no such key, and their tokens still admit whoever holds them. That lets a thief start sessions, and learn the account's
relays; it no longer lets it near the owner's sessions.

We weighed one way to protect them too. An Ed25519 signature is (R, S), and S is a private key whose public half anybody can compute from R
and the message, so a client could show R and prove that it knows S. It needs signing with a raw scalar, which the standard library does not
offer, and it would not help with tokens that exits have seen already. We preferred a plain rule: after a seizure, replace old accounts.

## Telling versions apart

A Hello in IK does not open at an exit that expects NK, so the version byte inside it tells nothing. NK with the version as its first byte is
therefore kept as an *inquiry*, which every version answers. To a new exit an old client's Hello is an inquiry, and to an old exit a new client's inquiry is a Hello of
another version. Both ends then print a message. The price is one more key exchange for junk.

## A forged Welcome

The Noise library rolls its state back when a message fails to decrypt, but not when the key exchange itself fails, as it does on a zero key.
One forged Welcome thus spoiled the true one. Checking for weak keys first would cover that case alone. The initiator instead keeps its ephemeral
seed, and rebuilds its state after any failure.

## What is left

An exit that is seized and not yet retired can still *end* a session whose id it knows, by telling the primary that a later epoch has opened. It
can read nothing. Proving a takeover to the old primary needs a signature that the client releases only after it has committed.

We weighed three cheaper ways later, and built none:

| Option | Why not |
|---|---|
| Take a Fence only from an exit that has held the copy | The seized exit sends it to the standby instead, which then fences the primary in good faith. |
| Keep serving until the client has failed to answer | A client in an outage cannot answer, and the standby's copy is destroyed either way. |
| A hash chain, whose next link the client reveals after a takeover | Exits of earlier releases cannot pass it on, and a seized one would pose as such. To refuse their word would keep a deposed primary from standing by, so every exit would have to change at once. |
