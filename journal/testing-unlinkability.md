# Testing that nothing links a session's carriers

## The problem

We promise that no bytes link the four carriers, on the wire or at colluding
relays. Searching a capture for the session id would find only the leak that we
had thought of. Searching for anything that two carriers share finds thousands
of protocol constants.

## What the test does

It runs two clients through the same relays, and looks for any 8 bytes that
two carriers of the first share, and of which no 4 occur in the second's traffic.
The wire is read from a packet socket. For the relays' view we considered a debug
hook in the relay, and rejected it: a switch that dumps traffic does not belong
in the product. Instead the test holds each relay's keys, answers in its place,
and passes the messages on.

## A wrong guess

We expected four carriers of a stranger to show every constant. The first run
over TLS reported `0c000a1a1a11ec00`. That is Chrome's list of key groups with the
GREASE value `1a1a`, one of sixteen: two of our hellos had drawn it and none of the
stranger's. Padding lengths and the shuffled order of extensions can collide in
the same way. Masking each known case would teach the test to ignore bytes, so
the stranger now makes 480 more handshakes, enough to show every small choice.

## What it cannot see

Identifiers shorter than 8 bytes, related values that are not equal (such as two
counters), anything inside QUIC's Initial packets, which an observer can decrypt,
and links by source address or timing.

## Equal ages

One run reported `000001e403e30000` inside the relays: a pong's echo of the age 484 ms, and a filler of 995 bytes. Validation begins at nearly the same age on every carrier of one
link, so two of them had sent the same ping. That says little to a relay, but the test is right that it is shared. Each carrier's clock now starts at a random number.
