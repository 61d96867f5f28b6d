# A Clash exception that named a group went direct

**Found by** an independent tester of the clients, a model: `clash-exception-by-other-policy`.

**How it showed.** In a direct list, a rule whose policy was a group of servers sent its site direct. In a block list, one with `DIRECT` was blocked.

**Cause.** Only the policies `PROXY` and `REJECT` were known as exceptions.

**Fix.** A direct list is refused where two rules' policies differ, and a block list where it mixes those that pass a site with others. A list that gives one group's name throughout still loads, since that group may be a direct one.

**Test.** `TestAClashRuleWithAnotherPolicyIsAnException`.
