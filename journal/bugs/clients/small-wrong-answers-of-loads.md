# Four small wrong answers in recorded loads (fixed)

| Load | Wrong answer | Rule | Test |
| --- | --- | --- | --- |
| 461009 | `limited` was false while the log could not be opened. | Without a session, the application's options decide. | `BudgetHistoryTest#statusReportsTheLimitWhileTheLogCannotBeOpened` |
| 461002 | The state of a post was a 500 if its read found the index damaged. | It waits for the rebuild, as a page does. | `RecoveredPostStateTest#statusWaitsForTheRebuildOfAnIndexThatItFindsDamaged` |
| 461007 | The retry of a saved post got `stored` during a read error. | HTTP reports a store's failure to read the state as an error. The cause was found by reading: a test on whole nodes did not make that read fail. | `PostRoutesTest` |
| 461012 | `evicted` was true while drafts were unsaved. | The outbox counts too. | `BudgetHistoryTest#evictionIsIncompleteWhileADraftIsUnsaved` |

Not fixed: an attachment that is saved while `state` cannot be written is `stored` again after a restart (load 461005). Withholding `saved` would leave
every attachment of a read-only store `stored`, and a retry of the write helps only if the disk recovers before the restart.
