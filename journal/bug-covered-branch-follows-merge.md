# `covered_branch_follows_merge` (open)

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** After a lower `since`, the appended history had a restored author's merging post before the side branch.
- **Cause, by reading:** The main branch's floor covers the side branch, which gets none of its own. A merging post waits only for a branch beside the floors, or for an offered floor.
- **Attempt:** [covered-branch-follows-merge.patch](covered-branch-follows-merge.patch). In a channel that has never had a retention policy, the post waits for each dependency that `since` includes, also if a floor covers it.
- **Result:** The script had 0 of 8 streams out of order in both of two runs, against 8 of 8 without the patch. `retention/since_lowered_together`, both `retention/retention_off_*` scripts, and the protocol's tests that match `*Floor*Test,*Since*Test,History*Test,*Fork*Test` passed.
- **Why it is not applied:** It adds a wait that has not been shown to end. By reading, the side branch gets no floor of its own, and the author's newer posts are deferred above an owed floor. If no reachable holder offers that branch, the feed could stall, which is worse than the wrong order. The patch also leaves channels with a retention policy unfixed.
- **Remaining work:** A unit test, a case whose only holder lacks the side branch, the seeded tests of `baltic-testbed`, and random histories.
- **Test:** The script `retention/covered_branch_follows_merge`, an expected failure.
