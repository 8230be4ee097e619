# Attachments: state and next steps

The design and its figures are in [the decision](../decisions/attachments.md) and `docs/attachments.md`.

## Built

The library, HTTP, the commands, `status`, `retire`, revocation, retention, the dashboard and the Chat example. The code is in the packages
`protocol.attachment`, `store.attachment`, `node.attachment` and `node.internal.attachment`.

| Target | Result | How |
| --- | --- | --- |
| 100 MB at 90% of 50 Mbit/s, within 30 MiB | 93%, 7 to 10 MiB | `scripts/benchmarks/measure_attachments.py`, two runs on a busy machine |
| The author uploads at most 1.2 times | 1.05 | The same |
| A text behind a 3 MB photo on 1 Mbit/s is saved in 1.5 s | 0.17 s at most | The same. The device stream was not timed; it has no attachment bytes to wait for. |
| A photo opens in 1.5 s at p99 | 0.83 to 0.98 s if it is opened within 30 s of the post; **2.0 to 3.9 s** if all 40 readers open it within 2 s | `baltic experiment photos`; four and three seeds |
| The excess and `recent_ready_s` stay within 10% | At p99, -2% and +4% in one run of 300 s with 116 returns. Three earlier runs of 100 s gave **+9 to +21%** and -2 to +14%, where the p99 of 29 to 50 returns is the maximum. The medians change by 1%. | The same |
| A recorded load with faults, checked by someone else | **Not independent yet.** The author's own `scripts/checks/check_attachments.py` passes. | 7 real nodes on ext4, seeds 1 and 2 |

## Next steps

1. Have someone who did not write the code check the promises of `docs/attachments.md` under faults.
2. Repeat the photo experiment with 600 s and several seeds, to settle the p99 of the excess. If it is above 10%, look first at `ServingQueues`: a link's
   attachment jobs are in order with its catch-up jobs, and its bulk lane has the low weight only while it has no other job.
3. Add `put` and `open` events to the workload format, the checker and the fleet runner. `PhotoExperiment` now derives them from a workload's posts, and only in the simulator.
   `AttachmentHistoryTest` is a random history of its own; `RandomHistory` has no attachment feature, so attachments do not meet wrong clocks, restores or revocations at random.
4. When many readers open a photo during its saving, they share the holders' uplinks equally with the chain. Serving a pin request's blocks first should shorten both.
5. The limits in `docs/attachments.md`: holders without the log never prune; nothing scrubs pinned files; one author can fill a quota; only the author replaces a revoked holder.
6. A phone that only holds attachments refreshes its directory registration every 14 s, which costs an idle phone its rest. Neither that nor the cost at a start was measured.
7. In a large channel a reader has one proxy, so a large attachment arrives at that laptop's uplink rate, and a range makes the proxy fetch from the start.
8. A device keeps what it has pinned when its channel later gets `max_bytes`.
