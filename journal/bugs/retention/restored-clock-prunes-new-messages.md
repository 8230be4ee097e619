# A restored clock counted downtime that preceded the messages

Finding H of the [closing runs](../../measurements/closing-runs.md), seed 1000088300080. A device restored from a backup of its running store
pruned messages that were a minute old.

**Cause.** `HoldingClock` is in the device's `state`, and `HoldingTimes` in the channel's. Between the two copies the process excluded some time
from its confirmed time: a suspension, or downtime during a shared step. The older clock then counted that time, but the newer holding times lacked it.
The directed test confirms this for both ways of excluding time.

**Fix.** The clock starts an epoch whenever it loses its origin on the wall clock or sets a new one, and stores its epochs in the same value as that origin.
Holding times are stored with the current epoch. If the clock lacks that epoch, their confirmed times are unknown, and the existing rule assigns
the latest possible ones. Values of earlier releases have no epoch, and get the same treatment. The first fix let them count as before, which left
the backups of those releases exposed: nothing in such a backup shows whether its two files agree.

| Option, by reasoning only | Why not |
| --- | --- |
| Limit a holding time to the difference of the wall times | A later forward step removes the limit, and a corrected fast clock stops downtime from counting. |
| An epoch counter | The restored clock reaches the same number with another origin. |
| Move the holding times into the device's `state` | It needs a migration, and puts hourly writes of every channel into one file. |

**Cost.** 8 bytes per channel and up to 512 per device. The clock keeps 64 epochs, and a suspension uses two. Each run stores the holding times of open
channels and of archives with a policy again, so only other archives can outlast their epoch. That delays a later pruning.
After an upgrade, the messages already stored count only their uptime so far, and so stay up to one period longer.

**Not changed.** The holding records of attachments are in the same file as the clock, so one copy has both from one moment.

**Tests.** `RestoredClockTest.keepsMessagesStoredAfterUncountedTime` failed in all four cases before their fixes. Two more tests check that downtime still counts for
an earlier epoch, and for values without one from the first confirmation on. `FormerHistoryTest` now removes the epoch too when it builds a value of an earlier release; its assertions are unchanged.
The seed was not run again: later timing already hid the fault.
