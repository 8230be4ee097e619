# A start continues the daily check, and an acknowledgement reads one feed

**Problem.** Each opening of a log started a pass over all its segments. A phone with 202 MB read 203 MB at every start, about once an hour.
The pass existed for a reason: a replica with a flipped bit had acknowledged posts that it could never serve
([first](../bugs/store/damaged-replica-acknowledges-early.md) and [second](../bugs/saving/damaged-replica-acknowledges-unchecked.md) sample).

| Option | Reads of a start | Result |
| --- | --- | --- |
| Read the log only when an acknowledgement asks | All, on most phones, since neighbors recruit them as holders | Rejected |
| Trust a pass of the last 24 hours for acknowledgements too | None | Rejected: it brings both bugs back for damage that occurs while the node is stopped |
| Reread the segments whose modification time has changed | None | Rejected: it finds a test's flipped bit, but not a failing card's |
| **Record the pass, and read the acknowledged author's feed once for each opening** | That feed | Chosen |

An acknowledgement promises the author's messages up to a position, and nothing of other authors. So the feed is all that it needs, and it is
checked as late as before or later. The feed check only answers "intact". Any other result falls back to the old pass over the whole log, so
there is still one code path that finds, marks and repairs damage.

A log below 1 MiB has no record and is read whole at each opening, which costs about as much as the record's file.

**Result.** The second start with 202 MB reads 3 MB, the JVM's own files included. A session shorter than the pass continues it at the next start.

**Costs.**
- Damage that nobody reads or acknowledges is found up to a day later, as on a node that keeps running.
- The first acknowledgement for each author after an opening waits for a read of that feed and a poll of 5 ms.
- The first restart after a download still reads the log once. A channel with three authors saves only two thirds when it acknowledges.

**Tests.** `CheckScheduleTest`, and the unchanged assertions of `ReadErrorTest`.
