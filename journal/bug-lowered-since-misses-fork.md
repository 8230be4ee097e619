# `lowered_since_misses_fork` (open)

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** A follower lowers `since` to 0 in a channel whose author was once restored from a backup; the saved posts of the longer branch never arrive, although all holders are online. after 65 s the stream is [recent, base, side0, side1], with syncState=behind and missingCount=0.
- **Cause, by reading:** Each branch has its own excluded floor. FloorSelector.findEndBelow takes the side branch's floor or head for a part of the longer branch, so getStartSequence starts its fetch above the fork, where no range attaches to the log.
- **Fix:** None has been tried.
- **Test:** The script `retention/lowered_since_misses_fork`, an expected failure.
