# Row numbers or addresses were read as the accounts' names

**Found by** an independent tester of the operator's tools, a model, as a lead.

**How it showed.** A names file headed `ID,Kunde` gave the name `1`, and one headed `Customer name,Email` gave the e-mail address.

**Cause.** The only heading that the reader knew was taken for that of the names, whatever stood beside it.

**Fix.** A column of ids, e-mail addresses or phone numbers is refused as ambiguous if it stands beside others and begins with a number under 1,000, or if another heading suggests names or is not in Latin script.
To refuse every such column lost, since a file headed `email,plan` has always worked.

**Cost.** A file that did mean such a column must now head it `name`.

**Test.** `TestAnotherColumnIsNotTakenForTheNames` was seen to fail without the fix.

## Headings in other languages

With `Kunde,Email` the addresses were still read, since no list has every language's words. The reader now looks at the cells too.
It refuses a column of addresses or ids if another, in the first 100 rows, mostly has different values that could be names. A few English headings, such as `plan` and `notes`, are known not to be of names.

**Cost.** A very short file with a column of plans or remarks under a heading that is not on that list is refused, until the right column is headed `name`.

**Test.** `TestAddressesAreNotTakenForNamesUnderAnUnknownHeading` was seen to fail without this.
