# The final recorded check

A tester, a model that wrote none of the product, ran real processes under load and faults on one shared 32-core machine (load average 12 to 44).
Each seed ran once, and no checker was changed. Commit e525fec2 differs from 4d8bb854 in one product change, 71fedbfc, which concerns retirement.

No checker reported a lost saved post, a duplicate, a wrong order, a false `caughtUp`, isolation or a disclosure. Reports A and B are failures of the product.

| Run | Commit | Stored posts | Deliveries | Faults | Reports |
| --- | --- | --- | --- | --- | --- |
| Audit 940103 | 4d8bb854 | 11,567 | 237,106 | | None |
| Audit 301 | 4d8bb854 | 11,584 | 234,084 | | **Failed:** 8 `undelivered` (A) |
| Audit 950101 | 4d8bb854 | 11,069 | 217,932 | | None |
| Audit 950102 | e525fec2 | 11,399 | 217,960 | | **Failed:** 18 `undelivered` (A) |
| Load 9501, every feature, disk faults | 4d8bb854 | 5,307 | 209,562 | 42 | 54 `offset_changed` (B), 1 `offset_gap` (C), 1 `crash` (D) |
| Load 9502, one survivor | 4d8bb854 | 2,649 | 164,026 | 51 | None |
| Load 9503, 11 retirements | 4d8bb854 | 1,601 | 75,242 | 23 | 3 `stored_list` (E), 2 `unexpected_error` (F) |
| Load 9504, every feature, upgrade | e525fec2 | 3,587 | 126,780 | 52 | 630 `unexpected_error` (F), 23 `repeat_reports_stored` (G) |
| Load 9505, every feature | e525fec2 | 3,832 | 140,385 | 54 | 2 `offset_gap` (C), 1 `stored_list` (E), 4 `short_read` (H) |
| Load 9507, 10 retirements | e525fec2 | 1,440 | 64,039 | 33 | 8 `stored_list` (E) |

Run 9502 did not converge after seven of its eight stores were erased. The checker excused 368 missing deliveries of posts whose every known copy was erased,
and 2,324 that device streams held behind those.

## Reports

- **A. Open; a variant of [the short connection](../bugs/private/short-connection-splits-posts.md).** Eight device streams lacked one saved open post for 197 s; the channel streams had it at once.
  Node 9 was killed at 15.3 s. A private post of node 5 stayed a draft from 15.8 to 18.8 s, which fits `RosterCheck`: it awaits each peer until that peer is suspected.
  The author's next open post was saved at 16.3 s. A partition began at 16.9 s, and the author was stopped from 22.4 to 205.2 s with a second private draft.
  The streams delivered all of them in order at 213.6 s.
  Seed 950102 has the same sequence: a kill at 21.3 s, a private draft at 22.3 s, two saved open posts, and the author's stop at 23.8 s. Device streams held them until 224.2 s.
  One of them, in the channel `expiring`, then reached only two device streams.
- **B. New and open.** A stopped node's segment was truncated. The node started with 54 messages, lost power 0.6 s later, and started with 51.
  The last three returned under other offsets, against S21. The reader was told (410 `offset_mismatch`), as in S22.
  Cause: `ActiveSegment` syncs `.index` once in 2 MiB, which record 51 had just passed, and `LogRecovery` does not sync it when it finds the segment short.
  A reduced case failed 2 of 2 runs: `.index` was empty, 9 of 20 messages remained, and the cursor got 410. It passes without the truncation.
  A first version, whose author stayed online and supplied the messages again, passed 4 of 4.
- **C. Documented (R9).** A node with an erased store fetched a pruned channel, and the pruned messages took offset 10. No message ever had that offset,
  each author's sequence numbers were contiguous, and the reader at offset 9 got 410 `pruned`. The report concerns a later reader from the start (R10).
  Run 9505 has the same at offset 128 of a restored store.
- **D. The injected fault.** A node was restarted while every file operation of its store failed. It exited with an error for `store/lock`, and started after the fault.
- **E. Documented in `StoredPost`.** An unsaved post of an unfollowed private channel is listed with an empty payload, and the checker identifies posts by their payloads.
- **F. Correct refusals.** In run 9503, two requests to add a member got 409 `not_followed` while the administrator had unfollowed the channel.
  In run 9504, a node's clock was about 400 days behind, and each retry of a `since` of the true date got 400 (C18).
- **G. A fixed bug of the earlier release.** All 23 precede the upgrade.
- **H. [A plain read ends at a pruned gap](../bugs/clients/plain-read-ends-at-pruned-gap.md).** Each read ended just before a pruned offset, 128 or 164, and reads from those cursors got 410 `pruned`.
  The record omits the header `Baltic-Truncated`, so this check does not show whether it was sent.

## Commands

```sh
python3 scripts/audit_promises.py run --features --seed SEED --launcher "$BALTIC" DIRECTORY

export PYTHONPATH=scripts/harness
python3 scripts/bugs/record/run_load.py --seed SEED --out DIRECTORY --keep-stores OPTIONS
python3 scripts/bugs/record/check_record.py DIRECTORY

FEAT=since,pause,unfollow,metered,private,clocks,latency,lazy_readers,retention,after_id,bulk,concurrent_retries,overlap
BASE=kill,restart,offline_start,pause,cut,partition,disconnect,wipe,restore,full_disk,kill_many
NET=fork,crash_loop,full_disk_start,packet_loss,one_way_cut,nat_reset,hot_backup,interrupted_start,interrupted_stop,revoke
DISK=damage,power_loss,power_loss_many,freeze,read_error,write_error,sync_error,open_error,device_error,stat_error,lose_derived,damage_derived,damage_running,truncate_segment,lose_channel,lose_state
```

| Seed | `OPTIONS` |
| --- | --- |
| 9501 | `--features $FEAT --faults $BASE,$NET,$DISK --rate 20 --fault-interval 3 --nodes 10` |
| 9502 | `--nodes 8 --duration 90 --rate 20 --fault-interval 2 --fault-scale 0.4 --faults kill,restart,offline_start,pause,cut,partition,disconnect,full_disk,power_loss,power_loss_many,interrupted_stop --features pause,unfollow,private,concurrent_retries,lazy_readers --survivor` |
| 9503 | `--nodes 8 --duration 80 --rate 15 --max-lines 20 --fault-interval 3 --fault-scale 0.3 --faults kill,restart,disconnect,retire,retire,full_disk,partition --features overlap,pause,unfollow,private --retire-all` |
| 9504 | `--nodes 8 --features $FEAT --faults $BASE,$NET --rate 15 --max-lines 20 --fault-interval 3 --initial-launcher $BALTIC_RELEASED` |
| 9505 | `--nodes 8 --features $FEAT --faults $BASE,$NET --rate 20 --fault-interval 2` |
| 9507 | `--nodes 8 --duration 80 --rate 15 --max-lines 20 --fault-interval 3 --fault-scale 0.3 --faults kill,restart,disconnect,retire,retire,full_disk,partition --features overlap,pause,unfollow,private --retire-all` |

`$BALTIC_RELEASED` is the launcher of c5910364.

## Other runs

A model simulated 20,000 devices with seed 63 on 357ff419. `churn30` had no violation. `hubs` had four `caught_up_overdue`, the first of 30.9 s,
which were not traced. `field` was stopped at 210 of 600 s, without a result.

## The repetition on c3e8bb27

Another tester, a model that wrote none of the product, repeated the check after further fixes, on the same machine (load average 11 to 52).
It changed no checker, and the table has every run. The baseline is the build of the main branch before those fixes.

No checker reported a lost saved post, a duplicate, a wrong order, a false `caughtUp`, isolation or a disclosure.
Reports I and J are new failures of the product, which the baseline has too. Letters C to H refer to the kinds above.

| Run | Stored posts | Deliveries | Faults | Reports |
| --- | --- | --- | --- | --- |
| Audit 301, first run | 10,990 | 222,290 | | None |
| Audit 301, second run | 10,963 | 221,729 | | None |
| Audit 301, third run | 10,940 | 221,383 | | None |
| Audit 960101 | 10,742 | 217,252 | | None |
| Audit 960102 | 10,610 | 209,229 | | None |
| Audit 960103 | 10,398 | 207,078 | | None |
| Load 9601, disk faults | 4,267 | 135,982 | 53 | None |
| Load 9602, one survivor | 3,849 | 177,976 | 44 | 1 `unexpected_error` (F) |
| Load 9603 | 3,580 | 113,295 | 52 | **Failed:** 10 `stored_list` (I); 2 `offset_gap` (C), 1 `unexpected_error` (F) |
| Load 9604, disk, resource and route faults | 3,937 | 134,674 | 61 | **Failed:** 1 `stored_list` (J); 1 `crash` (D) |
| Load 9605, restores | 2,445 | 88,591 | 52 | 4 `short_read` (H) |
| Load 9603 on the baseline | 3,316 | 105,620 | 52 | 1 `offset_gap`, 2 `short_read`, 2 `stored_list`, 1 `unexpected_error`; they resemble C, H, E and F, and were not traced |

Run 9602 converged before seven of its eight stores were erased, and not afterwards. The checker excused 408 missing deliveries of 117 posts
whose every known copy was erased, all in two channels that the survivor did not follow, and 3,568 that device streams held behind those.

- **A did not recur.** In each run of seed 301, node 5 again stopped with a private draft and later open posts.
  Of its posts that device streams delivered only after its return, none had been answered with `saved`.
- **I. New: saved posts are listed as unsaved (S14).** An author with an erased store forked its feed. Five posts of the new branch were `saved` by 211.5 s,
  and counted and listed as unsaved from 213.9 to 218.0 s, just after the recovered branch was saved. Nothing was lost.
  Cause, from the code: `Watermark.removeRedundantRecords` ignores branches, and removes the record of the new branch's last saved post if that has a successor.
  `record/saved_branch_relists_other_branch` failed 2 of 2 runs on each build, and passed with `--control`. Its first version, which posted only after reconnecting, passed once.
  The second expected a wrong message count, and was stopped at a timeout.
- **J. New: an unfollow truncates the list of unsaved posts (S14).** A channel was unfollowed during one response, which omitted its last two posts and had a null `next`.
  Cause: `StoredPostReader` sorts and resumes by the channel's name, which becomes its hexadecimal id at an unfollow. The next request was complete.
  `record/unfollow_truncates_stored_list` listed 70 of 100 posts in 2 of 2 runs on each build, and 100 with `--control`.
- **C.** An erased store fetched a pruned channel, and no message had offset 1. **Unresolved:** two readers from the start got a forked author's sequence numbers
  1 to 5, of its new branch, and then 200, of the old branch, without a 410. The omitted messages had expired before either reader began.
  Whether that is "a gap within an author's messages" (R10) was not decided, and there is no reduced case.
- **D.** A node was restarted while every `stat` in its store failed. It exited with an error for `store/lock`, and started after the fault.
- **F.** In run 9602, a node whose clock was 400 days behind refused a `since` of the true date (C18).
  In run 9603, a membership request got 409 while the administrator had unfollowed the channel.
- **H.** The reads of a restored store ended at offsets 155 and 257, and reads from those cursors got 410 `pruned`. The record still omits `Baltic-Truncated`.

Seeds 9602, 9604 and 9605 were not run on the baseline. The commands and variables are those above, with:

```sh
MORE=pause_many,pause_kill,stutter,descriptor_limit,file_size_limit,pair_cut,protocol_block,address_change,link_flap,link_down
```

| Seed | `OPTIONS`, after `--nodes 8 --features $FEAT` |
| --- | --- |
| 9601 | `--faults $BASE,$NET,$DISK --rate 20 --fault-interval 3` |
| 9602 | `--duration 90 --rate 20 --fault-interval 2 --fault-scale 0.4 --faults kill,restart,offline_start,pause,cut,partition,disconnect,full_disk,power_loss,power_loss_many,interrupted_stop --survivor` |
| 9603 | `--faults $BASE,$NET --rate 20 --fault-interval 2` |
| 9604 | `--faults $BASE,$NET,$DISK,$MORE --rate 20 --fault-interval 2` |
| 9605 | `--faults kill,restart,partition,disconnect,wipe,restore,fork,fork,crash_loop,hot_backup,power_loss,truncate_segment --rate 15 --max-lines 20 --fault-interval 2 --fault-scale 0.4` |
