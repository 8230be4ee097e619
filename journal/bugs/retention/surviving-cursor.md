# A cursor that survived the loss of the store was not told of a pruned feed

## Problem
Seed 3000000000086 had `silent_pruning` before a change of timing hid it. `BudgetHistoryTest.cursorThatSurvivesLossOfStoreIsToldOfPrunedFeed` reproduces it
from the description, without `max_bytes`. A reader has had only its device's own posts. The device loses its store, and fetches the same posts to the same offsets, so the cursor stays valid.
`FloorGaps` gave no gap to floors within 12 hours of a log's first opening, since a new follower's readers begin above them. This reader had begun earlier.

## Options
| Option | Result |
| --- | --- |
| Give every new log a gap | Not built: a new follower that posts before its first comparison would get a needless `PRUNED`. |
| Decide by the channels that were followed before the start | Not built: `baltic follow` on a stopped node looks the same, and an unfollow hides the reader. |
| Decide by `identity/served-offsets`, which outlasts the store | Chosen. A first opening covers floors only if no log has served a message of the channel. |

## A cursor behind an earlier gap
A gap added nothing to the prefix hash. A cursor therefore also survived if the lost log and the new one each had a gap and the same messages before it, although the new gap covered more.
In `BudgetHistoryTest.cursorBehindGapOfLostStoreIsRejected`, the reader got an author's fourth message, and no notice of its second and third. None of the random histories had shown it.

The rule: a gap is valid only in the log that wrote it. Its record stores a random salt, which the gap's offset adds to the prefix hash. The device stream's hash and the
served offsets are derived from that hash, and need no change.

| Option | Result |
| --- | --- |
| A gap for each floor, none covering another | Not built: it misses a feed that has a floor in both logs. |
| A second, deferred gap before each floor's first successor | Not built: one deferred gap also covers the other floors, and readers are told twice. |
| A hash of the gap's floor as the term | Not built: a gap also covers floors that arrive after the reader's last message, so equal terms would not mean equal gaps. |
| A random term, added at the first message after the gap | Not built: the cursor of a `PRUNED` error lies at the gap itself, and would survive. |
| A random term at the gap's offset | Chosen. It takes 4 bytes in the header, and the unused half of a word in the index row. Gaps of earlier builds have the term 0, so their cursors stay valid. |

The reader gets `OFFSET_MISMATCH`, not `PRUNED`: a sum does not show whether the gaps or the messages differ. It reads again from the start, and like any such reader is not told of what was removed before.
The cost is a needless `OFFSET_MISMATCH` when the new gap stands for the same messages, also after the import of a segment that damage has detached from the log.

## A limit, found by reading
- A restore of the whole data directory from before the channel's first read removes the served offsets too.
  `retention/restored_directory_cursor_misses_gap` shows it, and still fails. No option below was built.

| Option, by reasoning only | Why not |
| --- | --- |
| A gap for a covered floor that follows a message | It misses floors that arrive first, and gives `PRUNED` to ordinary new followers. |
| Reject a cursor that this directory has never served | Another reader of the new log is served the same cursor. |
| A salt in `identity/served-offsets` | Those files are not synced, and the loss of the salt would invalidate every cursor. |
| The id of the log's opening in each cursor | It would work, but changes the public `Cursor`, and the device stream needs one id for each channel. |

## A related case that I could not reproduce
Seed 3000000000069 once had `device_order`, on a commit that was never landed. It passes on aab2aefd, also with 41 other seeds for the nodes' own random numbers.
