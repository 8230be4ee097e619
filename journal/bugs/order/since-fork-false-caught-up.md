# `since_fork_false_caught_up`

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** A new follower with `since` reported `caughtUp` for about 10 s without a recent post of a restored author.
- **Cause, by reading:** The excluded floor of the longer side branch voided the offer of the main branch's head.
- **Fix:** That of [`kept_branch_follows_merge`](../retention/kept-branch-follows-merge.md).
- **Test:** That bug's test, and the script `retention/since_fork_false_caught_up`.
