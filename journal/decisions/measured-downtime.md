# Downtime counts only if a monotonic clock has measured it

## Problem
A stopped node's downtime counted toward retention if two neighbors agreed with its wall clock. A step of all clocks looks the same. Two earlier fixes made
neighbors report the steps that they had observed, which left every step that no running process sees: `retention/unobserved_clock_step_prunes_early`.

## Rule
Within one boot, the boot clock measures downtime and suspensions. Across a reboot, the second highest advance of the neighbors' boot clocks does.
The wall clock only limits both. An epoch now ends whenever time may be omitted, and the witnesses end with it: otherwise a later reboot would count
the omitted time for messages that arrived after it (`countsNoEarlierRebootForLaterMessages`).

| Option | Outcome |
| --- | --- |
| Uptime only | Not built: a phone that runs ten minutes an hour keeps six periods. |
| A fixed credit for each hour of uptime | Not built: clock steps could still delete after a part of the period. |
| Neighbors report their own holding clock, with an id | The first design, not built. It survives their reboots, but must exclude what others measured, and needs a new id after each restore. |
| Neighbors report their boot id and boot clock | Chosen. It needs no state at the neighbor, and cannot count time twice. A neighbor that has rebooted is no witness. |
| Add the boot clock's advance to the uptime | Not built: the uptime is what a channel falls back on if a restored clock lacks its epoch. |
| After a reboot, count the time since the new boot | Not built: a store that is moved to another machine looks the same. |

Without a boot id, as on macOS and Windows, `nanoTime` differences count. After a reboot they are still a lower bound. Only a store that is moved
between two such machines, whose wall clocks also differ, can count too much.

## Costs
- A machine that is switched off keeps its data that much longer, unless two of its last 16 neighbors have run meanwhile and are among its first afterwards.
- An upgrade discards the downtime that release 0.2.0 has counted, since that may include steps. Data stays up to one period longer.
  The downtime across the upgrade is unmeasured too, so an author that is offline then can renew an expired attachment once. `operator/upgrade_renews_expired_attachment`
  failed for that reason, and now upgrades its author before the downtime.
- An answer to a clock request has about 15 more bytes, and reads `/proc/uptime`. A run asks up to 16 neighbors, in place of 5. `ClockSteps` remains for neighbors of 0.2.0.

In return, suspensions now count, and so does the downtime of a device without neighbors.

## A trap
The one-second check is too late for a suspension: a message that arrives right after it would get the earlier reading, and then age by the whole suspension.
Each reading therefore checks for one (`countsNoSuspensionForMessageThatFollowsIt`).

## The scripts
About 75 scripts simulated downtime by a step of the wall clock. `set_clock_offset` now also starts the process in a time namespace whose boot clock has a positive offset.
A script that needs a step raises a negative offset.

## Check
`RetentionClockSteps` steps all clocks while the nodes restart. Of the first 12 seeds from 5000000740000 that have this step and retention, 3 lose posts with the earlier
`HoldingClock` (ending in 111, 147 and 264), and none with the new one. The histories do not check that expired data is deleted, and their model still allows the shortest period that was ever signed.
