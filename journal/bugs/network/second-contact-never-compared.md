# The roots of a joiner's second contact were discarded

Found by a tester, a model, with `network/second_contact_never_compared`. Two groups stayed apart although a phone had a reply from the contacts of both.

**Cause.** The roots arrived before the joiner's own were comparable, and a contact that had replied was never dialed again.

**Fix.** The joiner keeps each contact's roots, and dials a configured contact until they equal its own. [The design](../../decisions/contact-comparisons.md) has the costs and limits.

**Test.** `ContactComparisonTest.joinerMergesTheGroupsOfItsTwoContacts`.
