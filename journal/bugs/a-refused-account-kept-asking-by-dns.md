# A refused account went on asking in a withdrawn zone

**Found by** the independent tester of advice by DNS, a model. It stood in the known issues of release 0.5.

**How it showed.** A client whose account was suspended asked in the operator's DNS zone in each outage, even after the zone was withdrawn, and so showed the zone to its provider.

**Cause.** A client learns of a withdrawal from a session, and this one had none.

**Fix.** A client that has been told that its account is no longer served does not ask. The exits would give it an empty answer anyway.

**Cost.** If the account is renewed during a block, the client finds a relay by dials alone.

**Test.** `TestAnAccountThatIsRefusedStopsAsking`.
