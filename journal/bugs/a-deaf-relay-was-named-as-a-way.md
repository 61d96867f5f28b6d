# An exit sent clients to relays that could not hear it

**Found by** a model that traced a rare failure of `TestAnExitThatSomeRelaysDoNotReachNamesThoseThatDo`.

**How it showed.** While some of its trunks fail, an exit names the relays that still reach it, and cut-off clients dial those. If the cut stopped only what the exit sends, it also named relays behind the cut, for about a second each. A client could waste a dial on one.

**Cause.** The exit asks idle relays to ping, and named each that it then heard. But an idle relay also pings unasked, every 5 to 6 s, and that looked like an answer.

**Fix.** A relay marks a ping if it has had nothing from the exit for a second. The exit does not name a relay on such a ping.

**Cost.** The ping has a new flag. Older exits ignore it, and older relays do not set it, so with either the old behaviour stays.

**Test.** That test now checks every list until each cut-off relay has sent its keep-alive. It failed 3 runs of 3 without the fix.
