# The cost of a post

The library saved fewer posts than 4dfb187f, and the target was twice as many. **The target was missed:** 908cba4b saves 6 to 8% more, which is within the spread of single runs.

All runs are real: an author and three holders on three cores of a 32-core Xeon with a load of 30 to 90, whose speed drifted by up to a half within minutes.
Variants ran alternately, so only the figures of one row compare. Profiles are async-profiler's.

## Where a post's latency goes

I expected timers. A trace of the author's protocol thread on 39b34fda has none: the 16 posts in flight form one range, and its steps run in series.

| Step, for 16 posts of 100 B | About, ms |
| --- | --- |
| Drafts and their appends to the outbox | 0.6 |
| The outbox's sync | 0.4 |
| Headers, hashes, the signature and the append | 0.75 |
| Sending, and the holders' verification, sync and signature | 1.3 |
| Verifying three acknowledgements | 0.4 |
| Recording the saves | 0.45 |
| The application's threads | 0.25 |

So the regression was CPU time: the protocol thread took 208 to 215 µs for a post of 1 KiB, and that of 4dfb187f 172 to 180.

## Each change

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Empty header fields are not encoded, and the header of an author in one channel is a constant | Protocol thread, µs for a post; posts a second | 215, 208, 215; 2,681, 2,907, 2,685 | 174, 171, 169; 3,206, 3,332, 3,296 |
| A cache of channel ids; a post had hashed its channel's name five times | The same | The row above | 160, 162, 162; 3,455, 3,358, 3,341 |
| A batch with keys finds its newest post in the index; each post had decoded its whole record | 80,000 posts of 100 B in batches of 1,000, a second | 4,311, 3,705, 3,886 | 6,877, 6,172, 5,392 |
| The daily pass reads ahead | Disk threads for 187,000 messages, ms | 529, 542, 532 | 270, 272, 234 |
| A log without forks looks up no feed for the device stream | Replay of those messages, µs for each; both builds at once | 11.6, 11.6, 11.3 | 10.4, 11.0, 10.6 |

4dfb187f saved 3,247, 3,019 and 3,247 posts a second beside the first two rows, and 4,393, 4,650 and 5,507 beside the third. No change moves a count of `DataPathCostTest`.

| `bench api --messages 200 --authors 5 --posts 2000`, posts a second | 4dfb187f | 39b34fda | 908cba4b |
| --- | --- | --- | --- |
| Library, 1 KiB | 5,313, 5,237, 3,946 | 5,270, 4,598, 3,387 | 5,017, 4,118, 3,973 |
| Its library part alone, median and range of eight more runs | 3,819 (3,239–5,349) | 3,635 (3,271–4,416) | 4,137 (3,603–4,830) |
| The same load without a subscription, seven runs | 4,675 (4,010–5,482) | 4,380 (4,001–4,925) | 4,972 (4,721–5,867) |
| Library, 100 B | 4,521, 4,609, 5,691 | 4,170, 4,270, 5,506 | 5,007, 4,992, 5,547 |
| HTTP, 1 KiB | 1,875, 1,432, 1,339 | 2,293, 1,733, 1,649 | 2,312, 2,002, 1,842 |
| Command line, 1 KiB | 4,730, 3,511, 3,603 | 4,259, 3,820, 3,089 | 3,750, 3,696, 3,339 |
| Command line, 100 B | 5,509, 6,006, 7,561 | 4,410, 4,710, 5,432 | 5,167, 6,310, 5,515 |

The command line is still slower than 4dfb187f's in two of three runs. Over half of its time at 100 B is that of a command with one post.

## A post of a device that is behind

Such a draft gets its clock in a second append to the outbox, payload included, and waits for one more sync, which up to 256 drafts share. I forced that path for every post.

| | Caught up | Behind |
| --- | --- | --- |
| Save p50 of single posts, ms | 1.90, 1.66, 1.63 | 1.97, 1.95, 1.81 |
| Posts a second, 16 in flight | 5,469, 5,307, 5,511 | 4,917, 5,083, 5,442 |

A sync takes 0.2 to 0.4 ms on this disk. On a slow one the cost is that disk's sync time, which I did not measure.

## A bulk loader waits for the load delay

A client that posts 200 requests of 1,000 lines, and awaits the saves after every fifth, needs 36.5 and 40.1 s; 4dfb187f needs 21.3, for about the same CPU time. Its requests
raise the [load delay](load-delay.md), and the 232 drafts that three full batches leave over then wait for it, for up to 1.5 s. If such a remainder does not wait, the
client needs 22.0 and 22.9 s. That rule is adopted (`PostCoalescingTest`).

## Not adopted

| Idea | Result |
| --- | --- |
| Listing the offered heads without sublists | 0.82% of a return instead of 0.90%. Reverted. |
| Index leaves of a third of the size; a cache of 1,024 leaves | 128 words: 7,848, 9,623 and 6,926 keyed posts a second. 1,024 leaves: 6,175, 10,572 and 8,375. Unchanged: 6,877, 6,172 and 5,392. Too noisy to justify more reads in scans, or more heap. |
| A separate value for the witnesses' tick counts | `BacklogEvidence.writeState` is 0.16% of a return that has its core. Not built. |
| A class archive without unused lambdas; without the command line; with only the classes that one run loaded | 41.9, 43.4 and 32.7 MiB instead of 44.9. Each omitted class would load from the jar, on a path for faults. |
| No bridge methods for rewritten lambdas | They are 214 of a return's 6,500 compilations. Not built. |
| No signature check for an acknowledgement that its holder sends over its own link | At most a tenth of a post's latency. Not built, since it removes a check. |
