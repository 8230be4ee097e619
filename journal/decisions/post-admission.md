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

## Costs and gaps

- A bulk loader that saturates its CPU must now retry on `OVERLOADED`, as the documents always asked.
- An author with idle cores does not notice that its peers lack CPU time.
- The fleet runner drops a refused post, and counts it in `unsaved_post_count`.
- With admission, a third of the messages are still fetched and not pushed, so the push queues overflow before the CPU is full.
