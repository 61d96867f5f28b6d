# Any failure counted as the expected one

**Found by** an independent reviewer of the tests, a model.

**How it showed.** A test of an open bug was "as expected" after a panic, a data race, a broken set-up or a wrong byte.

**Fix.** Each such test gives a regular expression, which every line that it reports must match. The testing package prints logs and errors alike, so traces go through `testkit.Remark`, which prints no place in the source. A sweep of seeds reports each broken clause on a line of its own, so that one cannot hide behind another.

Reading all 113 outputs showed two tests that failed otherwise than their rows said. A partition that spreads costs a needless failover as well as the dial. The lone tls carrier's sweep also meets the late dial after a restart.

**Test.** `TestAKnownIssueExcusesNoOtherFailure`.
