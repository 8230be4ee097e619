# An unreadable repair was not repeated

Found by a tester, a model: `scripts/bugs/storage/unreadable_repair_never_repeated.py`.

The repair of a bad sector was appended in that sector. Reads then failed for good, and the node was `current`.

**Cause.** [My check](read-error-hides-intact-log.md) marked unreadable messages only if they differed from the last ones, but the repair had cleared the marks.

**Fix.** Every check marks them. It costs nothing.

**Test.** `ReadErrorTest.withdrawsMessagesAgainIfTheirRepairIsUnreadable`.
