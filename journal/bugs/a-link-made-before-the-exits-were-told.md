# A link was made just before the exits were told

**Found by** an independent tester of the operator's tools, a model: `link-after-offline-change-damaged-for-old-clients`.

**How it showed.** After `user set --offline`, `user invite` told all exits of the change, and printed a link that earlier clients call damaged.

**Cause.** A link carries a change of terms that no exit has, in a field that earlier clients refuse. The command made the link first, and told the exits afterwards.

**Fix.** If the exits answer and have not been told of such a change, the command tells them first.

**Cost.** One more round of calls in that case. A link that is made while no exit answers still needs the new client.

**Test.** `TestALinkCarriesNoChangeThatItsOwnCommandTellsTheExitsOf` was seen to fail without the fix.
