# A look-up that was given up was logged as a program's reset

**Found by** an independent tester who checked a record of requests, a model (`tun-lookup-logs-false-reset`).

**How it showed.** A program behind `--tun` looked up a name in an outage. The events had a `stream_reset` with reason `aborted` and no `source`, though no program had a stream.

**Cause.** The client asks the exit on a stream of its own, whose end was logged like any other.

**Fix.** A look-up has no such event, however it ends. Its caller gets the error. **Cost.** None.

**Test.** `TestALookUpThatIsGivenUpIsNoProgramsReset`, seen to fail without the fix.
