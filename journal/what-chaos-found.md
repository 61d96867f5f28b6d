# What chaos found

The first run of `lab chaos` with 500 clients lasted eight minutes. No byte was wrong, and no offset. But 27 of 4,995
frozen carriers were abandoned late, one after 25 s, and there were 148 windows with a seventh dial. Every test of those
two promises had passed until then. Each tested one fault in a busy session; the bugs needed two things at once.

## Three ways to restart a clock

**An answer is not a question.** Silence was counted from a packet that asked for a receipt. An idle client that only
acknowledged a note from its exit asked for nothing, so a freeze went unseen until the next keep-alive, though the
promise runs from any packet. An idle client's receipts now ask too.

**A receipt dates from its packet.** After an upward freeze, the exit gives up on the path and repeats all that it knows,
including receipts of old packets that had never needed one. Each was news, and restarted the wait: 3.7 s. The deadline
now runs from when the receipted packet left.

That fix was wrong at first. With a round trip of 3 s the deadline is past before the receipt arrives, so a path that lost
nothing was abandoned 1,394 times in a simulated minute. No clause forbids that; it showed while reading a timeline from
an overloaded run. A receipt that took over 2 s now sets no deadline.

**A takeover forgot the silence.** The timer lived in the session's path, and a new exit gets new paths. The carrier
itself now remembers when it first went unanswered.

## Dials

| Seen | Cause | Whose |
|---|---|---|
| six dials in 7 s, each closed as soon as it was up | The record said that UDP was blocked, so the client dialled tls. A quic carrier had revived, so tls was worth replacing. | the client's |
| two flows 90 ms apart after sleep | A handshake's resend timer fired on waking, past the pilot's guard, on a flow that the NAT had forgotten. | the client's |
| a flow a second, from one port | The middlebox dropped a relay's reset but ended the flow, so each repeated SYN was new. | the lab's |
| three flows at once after a move | The testbed told the middlebox before it changed the address. | the lab's |
| four flows at once after a NAT's rebinding | The client had sent on its own sockets as before. | nobody's |

The last cannot be fixed. To notice a freeze in 3 s the client must send on all four carriers within 3 s, and it learns
of the new address only from the answers. Leaving those flows uncounted would have made the check pass and told the
reader something false. So they still fail it, under a clause of their own, and cannot hide the first two rows.

## Large packets

Every UDP payload was kept to 1,232 bytes from the first day, and tests at `mtu=1280` passed. None blocked UDP as well.
The kernel's TCP sent 1,500-byte packets, and a tls carrier hung. Both ends now announce a segment size of 1,220.

## The checker's blind spots

A fault at any exit used to excuse every client for a minute. With a fault every half minute, that excused everything:
P4.progress "held" in a run that had 632 stalls of over 5 s. Most came from the lab itself, whose one delivery goroutine fell
half a minute behind while its timers ran on time. Hence the probe that now crosses the middlebox ten times a second.

A confirm before the copy could never have been caught. At a failover the client states the larger of its own confirmed
offset and the standby's, so the two cannot disagree. What shows from outside is a confirm while the standby is paused.
A build that confirms as soon as the destination has the bytes fails that clause with 498,639 bytes.
