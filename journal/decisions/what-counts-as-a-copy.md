# What counts as a copy

**Problem.** Message counts, the oldest message's age and missing information stood in for what a log holds. `retire` counted pruned peers, a partly
expired archive was never copied, and replicas renewed expired messages. Each had a failing test or script.

**Rule.** A copy holds every unexpired message of the original. Nothing else counts or is requested.

| Decision | Chosen | Rejected, by reading |
| --- | --- | --- |
| Retirement | The request has the sender's floors. | Counts: newer posts offset pruned ones. |
| Recruiting | Until the newest message expires. | Until the oldest does: a long-lived channel is never copied. |
| That message's age | `LogAge`: the holding time, plus the age that a source reported for the same vector when the channel opened on their link. A recent signed clock caps it. | Its clock alone (built first): a test showed that a log with a wrong clock is never copied. A remaining duration: an extended policy voids it. Reporting only in requests: a replica that merges a longer archive would renew it. |
| Version under a policy | The vector, and a count in which expired messages are held. | No count: an archive with a `since` floor, or pruned by an earlier policy, would be a copy. |
| Unknown version | Matches nothing. Versions are registered in pages of 2,048. | No pages: every further archive would recruit each laptop that it meets. |
| Full directory | Says so for 28 s after a drop, which also suspends the 20 s limit on discovery. | Only an inconclusive reply: that limit would settle the channel all the same. |

**Reproduced** in virtual time by `ChannelDirectoryTest`: beside full directories a follower settled within 1 s without the only archive, and three archives
without a version suppressed a copy.

**Costs.** Copies can last two periods after the last post. While both directories are full, a channel settles only through a settled neighbor, and a sole
follower is not `caughtUp`; a faulty member can fill them.

**Two cases that were found by reading, and then reproduced.**

| Case | Test that failed | Fix | Rejected |
| --- | --- | --- | --- |
| A retiring device sent the lowest floor of a forked feed for each head, which excused a peer that had pruned the other branch. | `PolicyChangeRetirementTest.peersThatHavePrunedAnotherBranchAreNoHolders` | Both sides use the floor of the head's own chain, `ChannelLog.findChainFloor`. | The exact floor on the sender only: a peer that has pruned the same branch would then refuse for ever. |
| A device registered a sample of 16,384 archives, and the directories concluded. | `ChannelDirectoryTest.settlesFollowerOnlyAfterItVisitsAnArchiveBeyondTheLimitOfOneSearch`, 2 of 3 cases | Pages, during which the directory is inconclusive. | Reporting "full": one large archive would keep every sole follower from `caughtUp`. |

The directory test first passed without the fix, because it counted a frame from an earlier link.

**The wrong-clock test** restarts its holder after the step. A forward step of every clock that no process observes is the same as downtime, so that case lets
the holder run for 20 s first.
