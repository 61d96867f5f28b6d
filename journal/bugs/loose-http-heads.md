# Two loose forms of an HTTP head were mishandled

**Found by** an independent reviewer, a model, by reading the code against RFC 9110 and 9112.

**How it showed.** `Transfer-Encoding: chunked,` got 502 or 400. A bare CR in a reason phrase was passed on, and a program may take it for the end of the line.

**Cause.** An empty element of a list counted as a coding, and the phrase was copied unseen.

**Fix.** Empty elements are skipped, though a field with no coding at all is still refused. The CR becomes a space.

**Test.** `TestLooseAnswersAreTidied`.
