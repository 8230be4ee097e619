# An unfollowed channel with a retention period was never copied

- **Found by** a model, as the rest of [an earlier fix](retire-last-holders.md): `operator/retained_archive_never_copied`. After the loss
  of the last holder, a new follower had 0 of 5 saved posts.
- **Cause.** `ArchiveRecruiter` asked nobody under a policy. Each copy starts a new period, so unconditional recruiting would pass the messages on for ever.
- **Fix.** `LogAgeCheck` reads the first held message of each branch. The archive recruits if all their clocks are within one period of the
  network's time. Pruning is unchanged, so no clock or peer can cause a deletion.
- **Cost.** A replica keeps its copy for its own whole period, so a message can exist for about two periods. A recruited replica visits
  every archive, as any carrier does, including one with older messages. Each request costs one read for each author.
- **Still open.** An archive recruits nobody while it holds a message that is older than the period, or of release 0.1.0. That is usual for
  a channel that was active for longer than its period. `baltic retire` copies such a log.
- **Regression, open.** A tester, a model, found that a recruited replica recruits another after a restart without the age check, so posts with a period of 10 days
  were readable on day 27 (`operator/recruited_replica_renews_retention`). The fix stays, because the loss was worse. Applying the check to replicas
  was rejected by reading: they would no longer copy the unexpired messages of a log that also has an old one.
- **Test.** `RetainedArchiveTest`; its expected failure is the open case.

These options were rejected by reading, and not built:

| Option | Reason |
| --- | --- |
| The copy inherits its source's holding time | One peer could shorten another's period. |
| Recruit while the newest message is unexpired | It closes the open case, but gives expired messages another period. Archives that prune at different segment boundaries also differ in version, so the longest would recruit one laptop after another. |
| The archive reports its expired prefix as a pruned floor | By holding time, a copy of a copy still passes old messages on. By clock, a slow author's messages get floors that outvote their holders. |

The open cases are superseded by [what counts as a copy](../../decisions/what-counts-as-a-copy.md).
