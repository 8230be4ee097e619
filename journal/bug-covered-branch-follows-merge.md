# `covered_branch_follows_merge` (open)

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** After a lower `since`, the appended history had a restored author's merging post before the side branch.
- **Cause, by reading:** The main branch's floor covers the side branch, which gets none of its own. A merging post waits only for a branch beside the floors, or for an offered floor.
- **Fix:** None has been tried. The post would have to wait for the comparison that offers the side branch again.
- **Test:** The script `retention/covered_branch_follows_merge`, an expected failure.
