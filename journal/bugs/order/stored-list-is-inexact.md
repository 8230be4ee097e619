# The list of unsaved posts ends early, or has saved posts

- **Found by:** The tester of the [final recorded check](../../measurements/final-recorded-check.md), a model.
- **How it showed:** An unfollow during a listing ended it at 70 of 100 posts. A forked author listed saved posts for 1 to 4 s.
- **Causes, by reading:** `StoredPostReader` resumes by a channel's name, which becomes its id at an unfollow. `Watermark.removeRedundantRecords` ignores branches.
- **Fix:** The list is ordered and resumed by channel id. `Watermark` replaces a record only by a descendant's, which costs a forked author a read for each record at a save.
- **Tests:** `record/unfollow_truncates_stored_list` and `record/saved_branch_relists_other_branch`; `UnfollowedPostStatusTest` and `SaveCoverageTest`.
