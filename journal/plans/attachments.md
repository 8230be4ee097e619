# Attachments: state and next steps

The design is in [the decision](../decisions/attachments.md), and the figures are in `docs/attachments.md`. The code is in the packages
`protocol.attachment`, `store.attachment`, `node.attachment` and `node.internal.attachment`. Workloads have `put` and `open` events, and the random
histories from seed 4000000000000 have attachments.

| Target | Result |
| --- | --- |
| 100 MB at 90% of 50 Mbit/s, within 30 MiB; the author uploads at most 1.2 times | 93%, 7 to 10 MiB; 1.05. Not measured again after 5c6fb889. |
| A text behind a 3 MB photo is saved in 1.5 s, and is not held in the device stream | 0.17 s on real processes. The device stream is checked only in virtual time. |
| A photo opens in 1.5 s at p99 | 0.80 s if it is opened within 30 s of the post; **1.74 s** if all readers open it at once |
| The excess and `recent_ready_s` stay within 10% | The medians change by under 1%. At p99 the excess changes by -5% to +7%, and `recent_ready_s` by -13% to +5%. |

Those are seeds 9301 to 9303 on `f7ff08c9`, simulated, with 123 to 143 returns each. The p99 of `recent_ready_s` is 1.30, 1.27 and 1.27 s without photos, and 1.27, 1.11 and 1.33 s
with them. It is the second slowest return, so the +18% of seed 4361 was noise.

## Next steps

1. Opens at once: let a saturated holder offer each chunk to only two or three clients at first, and let a reader take a second proxy.
   A few opens take over 3 s, which is the timeout of a stalled download; they are untraced.
2. Run more histories from 4000000000000, and time the device stream in `scripts/benchmarks/measure_attachments.py`.
3. One author can fill a quota.
4. An author keeps a record for each saved attachment until retention ends it, also without the copy.
5. In a large channel a reader has one proxy, so a large attachment arrives at that laptop's uplink rate, and a range makes the proxy fetch from the start.
