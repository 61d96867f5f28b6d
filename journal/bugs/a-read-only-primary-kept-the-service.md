# The service stayed on a server that was made read-only

**Found by** an independent tester of the operator's tools, a model: `fenced-primary-keeps-service`.

**How it showed.** In a planned switch, the primary was made read-only and its standby promoted. Payments still got 503 after 90 s.

**Cause.** A server was checked only when a connection was made.

**Fix.** A connection is not used again once its server has reported that it is read-only, which PostgreSQL does from version 14.

**Test.** `TestAServerThatIsMadeReadOnlyIsLeft`.
