# The name server gave a stranger more than it sent

**Found by** an independent tester, a model: `name-server-amplifies`.

**How it showed.** A query of 60 bytes got 267 back, at any rate, so a forged source could turn the server against a third party.

**Cause.** A reply repeats the parsed question. A name that was compressed against the query's own bytes came back in full, and a question that was cut short came back with its type and class.

**Fix.** Over UDP the server drops each query that would be longer if it were written out again. No resolver sends one. That covers every way to shrink a query, and not only these two.

**Cost.** Each datagram is parsed twice.

**Test.** `TestAQueryThatWouldGrowInItsReplyGetsNone`.
