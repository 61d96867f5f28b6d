# The status did not say that one loss of power would end the session

**Found by** a review of the known limits, by a model.

**How it showed.** `setup` puts both exits on one server. The status then named an exit and a standby, as it does where the session would survive the loss of a machine.

**Fix.** An exit already knows which others run on its machine. It now sets a flag in its note about the standby, and the status shows that. Clients of release 0.5 ignore the flag.
The session is still lost if that machine is. No copy can be elsewhere in a network of one server.

**Test.** `TestAClientIsToldThatItsStandbyIsOnTheSameMachine`.
