# Attachments: state and next steps

The design is in [the decision](../decisions/attachments.md), and the figures are in `docs/attachments.md`. The code is in the packages
`protocol.attachment`, `store.attachment`, `node.attachment` and `node.internal.attachment`. Workloads have `put` and `open` events, and the random
histories from seed 4000000000000 have attachments.

| Target | Result |
| --- | --- |
| 100 MB at 90% of 50 Mbit/s, within 30 MiB; the author uploads at most 1.2 times | 93%, 7 to 10 MiB; 1.05. Not measured again after 5c6fb889. |
| A text behind a 3 MB photo is saved in 1.5 s, and is not held in the device stream | 0.17 s on real processes. The device stream is checked only in virtual time. |
| A photo opens in 1.5 s at p99 | 0.80 s if it is opened within 30 s of the post; **1.74 s** if all readers open it at once |
| The excess and `recent_ready_s` stay within 10% | The medians change by under 1%. At p99 the excess changes by -8%, and `recent_ready_s` by **+18%**. |

That p99 is the second slowest of 133 returns. Without photos, an earlier build had 1.27 s on the same workload, against 1.16 s now and 1.38 s with photos.

## Next steps

2. Settle the p99 of `recent_ready_s` with several seeds. If it stays above 10%, look at `ServingQueues`: a link's attachment jobs are in order with its catch-up jobs.
3. Opens at once: let a saturated holder offer each chunk to only two or three clients at first, and let a reader take a second proxy.
   A few opens take over 3 s, which is the timeout of a stalled download; they are untraced.
4. Run more histories from 4000000000000, and time the device stream in `scripts/benchmarks/measure_attachments.py`.
5. Nothing scrubs pinned files, and one author can fill a quota.
6. An author keeps a record for each saved attachment until retention ends it, also without the copy.
7. In a large channel a reader has one proxy, so a large attachment arrives at that laptop's uplink rate, and a range makes the proxy fetch from the start.
