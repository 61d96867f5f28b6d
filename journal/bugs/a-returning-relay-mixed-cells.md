# A relay that came back gave its cells' addresses to others

**Found by** an independent tester of the operator's tools, a model: `returning-relay-mixes-cells`.

**How it showed.** A relay was down for over two minutes. Its addresses then went to newcomers, while their former members could still log in there.

**Cause.** The service forgot such an address, and took it for new when the relay offered it again.

**Fix.** It remembers the members, and how many accounts had been told, and gives the address back to them. We first had the relay replace such addresses, but `TestACrashIsNoBurn` showed that this throws away 16 that work.

**Cost.** The members keep the addresses that stood in, so they can have more than usual. To free those would only move the mixing there, as a tester of the fix showed (`returning-relay-frees-stand-in-addresses`).

**Test.** `TestAnAddressThatComesBackReturnsToItsCell`.
