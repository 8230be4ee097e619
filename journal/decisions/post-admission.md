# Refusing posts while the CPU is short

## Problem

Five real nodes on four shared cores, 50 channels, 3,000 posts of 1 KiB a second for 15 s (`scripts/benchmarks/measure_post_rate.py`). The nodes
accepted everything. Pushes overflowed, children were shed, processes stalled long enough to count as resumed, and the peers fetched most messages.
The only refusal was the outbox's 32 MiB, which is half a minute of queue.

## Options

One run each, on a machine with other load. Refused posts are dropped by the client.

| Variant | Posts saved | Save p50 / p99, s | Live p50 / p99, s | Children shed |
| --- | --- | --- | --- | --- |
| No admission | 8,274 | 10.6 / 20.3 | 5.3 / 19.8 | 99 |
| The client keeps at most 200 posts unsaved (a test of the idea) | 12,690 | 1.0 / 3.1 | 0.66 / 5.4 | 9 |
| `PostAdmission` (chosen) | 13,709 | 1.2 / 4.7 | 0.75 / 10.9 | 1 |

Two more alternating pairs, with other seeds, saved 6,440 and 7,355 posts without admission, and 14,306 and 12,287 with it.
The peak rate and the time to recover were not measured.

A window alone would refuse an application on a slow link, where a long queue costs nothing, and a user whose offline posts are draining. So
the node refuses only while its event loop is late, posts are being saved, and the application has made 256 posts in about 10 s. It starts at
a queue of two seconds, and then holds one. The refusal happens on the caller's thread, so it costs the protocol thread nothing.

## A loader that waits for its saves

`shared/cases/index_rebuild_stall` posts a million short lines, in batches of 1,000, and waits for `saved` after every fifth. On 39b34fda it had 815,000 after
13 minutes, with its protocol thread idle in 33 of 40 samples. A batch takes that thread about 0.1 s, so the process counts as short of CPU time. Five batches exceeded
twice the measured rate, and began an overload. Each refusal then cost the client a second, which lowered the measured rate to about one batch a second, and so caused the next.

One run each, of that load on four real nodes, on five cores that other tests were using. The client waits 1 s after a refusal.

| Variant | Posts a second | Refusals |
| --- | --- | --- |
| 4dfb187f, without admission | 6,700 | None |
| 39b34fda | 2,100 in the first 45 s, about 1,000 later | 27 in 98 batches |
| The rate does not decay while the queue is empty | 3,200 in the first 45 s | 21 in 144 |
| That, and a sample that finds the queue empty ends the overload | 2,700 | 24 in 219 |
| No overload within 2 s after the queue has drained (chosen) | 4,000 | None in 322 |

The first two failed because the rate of such a client is bound by latency, so no estimate of it predicts the queue's age. The rest of the difference to 4dfb187f is in the
wait for `saved`, 0.3 to 1.8 s instead of 0.2 to 0.4 s. It is the [load delay](load-delay.md), which the client's own batches raise; see [post-cost.md](post-cost.md).

In the overload above, three alternating pairs saved 43,084, 45,093 and 31,004 posts before, and 39,966, 35,834 and 41,836 after. The save p99 was 1.8 to 2.5 s before,
and 2.0 to 3.6 s after: a sudden overload is now refused after 2 s at the earliest.

## Costs and gaps

- A bulk loader that saturates its CPU and never waits for its saves must now retry on `OVERLOADED`, as the documents always asked.
- An author with idle cores does not notice that its peers lack CPU time.
- The fleet runner drops a refused post, and counts it in `unsaved_post_count`.
- With admission, a third of the messages are still fetched and not pushed, so the push queues overflow before the CPU is full.
