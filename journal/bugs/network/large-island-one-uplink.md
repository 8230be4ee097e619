# A phone far from the roots never used its route

Found by a tester, a model, on c5910364. Fourteen phones stayed an island although one could reach the contact.

The cause, the fix and its cost are those of [the island with a public member](island-with-public-member.md).

**Test.** `ContactSearchTest.islandMergesThroughAnyMemberThatGetsARoute`, without a public member.
