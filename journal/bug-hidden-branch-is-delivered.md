# `hidden_branch_is_delivered` (open)

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** A follower with an unchanged `since` was the third holder for a restored author. The excluded side branch appeared in its stream, after newer posts.
- **Cause, by reading:** A new branch inherits the highest timestamp of its parent, here the held main branch. `HiddenBranchCopier` therefore takes it as included.
- **Fix:** None has been tried. The copier could test the timestamps of the branch's own messages.
- **Test:** The script `retention/hidden_branch_is_delivered`, an expected failure.
