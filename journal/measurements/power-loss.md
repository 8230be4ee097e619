# Real power loss

## Problem

SIGKILL leaves the page cache intact, so no test on one machine shows whether `saved` means synced. The test needs
machines that lose their unsynced writes, and a workload in which nothing but a holder's sync can keep a message.

## Test

`scripts/generate_power_loss_workload.py`: ten one-core virtual machines with one device each, 150 posts/s by three
authors. Disks were capped at 400 operations/s, so that syncs take tens of milliseconds and many writes are always in
flight. All ten machines lost power together at `t` = 30, 70 and 110 s, and were restarted 10 to 17 s later. In each
outage one author's store was also erased. The shards' records were on a disk that kept its writes, so the checker saw
acknowledgements up to the last 10 ms.

| Run | Saved posts | Violations |
| --- | --- | --- |
| Commit f71947c | 14,083 | None |
| Control: the same build with `fsync` and `fdatasync` replaced by empty functions; an author and a contact lose power once | not counted | 4 `lost`, 402 `gap`, 398 `duplicate`, 2 `incomplete_after_60_s` |

The control shows that the power loss is real and that the checker sees it: both stores came back empty after they had
delivered more than 6,000 messages.

In the real run, the stores that I inspected came back with exactly what they had delivered, or one message more. The
authors with empty disks fetched up to 12.9 MB, their own feeds included, within 5.0 s of the restart. One node
reported `caughtUp` 1.3 s early after a total outage, when the peers that it could reach were themselves behind.
