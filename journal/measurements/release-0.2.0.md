# The checks of release 0.2.0

All runs used real processes, on five cores of a shared 32-core machine, at load averages of 17 to 98. Up to ten scripts ran at once, and each ran once on each commit named.
The model that ran them wrote one product change, which is named below. No script lost a saved post.

## Results

| Run | Commit | Result |
| --- | --- | --- |
| `shared/acceptance` | 39b34fda, 482afa14, 4d3d081c | 5 of 5 pass |
| `check_upgrade.py` from 1ca26f4, d823aec, c5910364 and 4dfb187f | 482afa14 with seed 46, 4d3d081c with seed 47 | All pass: nine nodes hold all 744 posts, once and in order |
| `shared/bugs`, 213 scripts | 39b34fda | 201 pass |
| `shared/cases`, 57 scripts | 39b34fda | 53 pass |
| The same | 482afa14 | 54 pass, one of them at its second start: at the first, its fixed port was in use. |
| `scripts/bugs`, 476 scripts | fffb8ada | 474 pass |
| Its 23 network scripts, the three ports of cases, and `post_ends_grant_delay` | 482afa14 | 27 of 27 pass |
| `./baltic demo` on a fresh clone | 482afa14, 4d3d081c | No violation or exemption; the return takes 10.9 and 11.0 s |
| The archive, unpacked to a path with a space | 6636cdf7, 482afa14 | The deployment and the enrollment of `docs/operations.md`, an attachment, `doctor` and `retire` work. Every relative link of the README, the changelog and the docs resolves. |
| A Maven project outside the checkout, with the first program of `docs/library.md`; `Chat` and `Gauges` | 6636cdf7, 482afa14 | They build and run. The program and `Chat` each save a post. |
| Each earlier release, with a peer and a store of this one | 39b34fda | It refuses the store and changes no byte of it. `doctor` reports the mismatch on both sides, except at 0.1.0. |

## Scripts that do not pass

| Scripts | Reason | Now |
| --- | --- | --- |
| `shared/cases/index_rebuild_stall` | **A fault of the product.** It was still posting after 900 s, because [admission trapped its loader](../decisions/post-admission.md#a-loader-that-waits-for-its-saves). | Fixed by 34df2e0c. It passes in 414 s. |
| `scripts/bugs/record/power_loss_forgets_receipt` | **An open bug**, in the [known issues](../../docs/known-issues.md) | An expected failure |
| `scripts/bugs/access/post_ends_grant_delay` | Its read did not resume after 410 `unreadable`. | 1fa4e16b resumes. A second reader accepted that, and it passes. |
| `shared/bugs/access`: `appointment_large_roster`, `private_full_disk_member_never_grants`, `private_full_disk_skips_post`, `private_full_disk_stale_key`, `removed_member_evicted_grant`; `shared/cases/private_key_quota` | They add ids without a credential, which `add-member` refuses. | Their ports pass. |
| `shared/bugs/clients`: `close_callback_deadlock`, `follow_callback_deadlock`, `stored_callback_blocks_saved`, `unfollow_callback_deadlock` | They attach a callback to `readNext()` without a cursor, and do not compile. | Their ports pass. |
| `shared/cases`: `joint_join_claims_caught_up`, `named_authors_exhaust_heap` | They import internal classes that have moved. | Their ports pass. |
| `shared/bugs/storage/stat_error_erases_outbox` | It posts to a read-only store. | Its port passes. |
| `shared/bugs/access/removed_member_stream_truncated`, `shared/bugs/order/wrong_clock_moves_other_posts` | They expect the answers that accepted decisions replaced. | Their ports pass. |

The scripts ran under a scheduler that watched the cores, with the environment of `scripts/run_bugs.sh`. That runner itself ran three of them. It had not set `BALTIC_RELEASED`,
which seven scripts read; it now builds c5910364 for them.

## Fixtures

The stores were written by the product of 995531c1. On 482afa14, the tests of all releases' fixtures pass. Stores that 482afa14 wrote with the same writers have the same kinds of files,
and pass the same tests on 5e9e0d8d. No schema, record or packet class changed between those two commits. The attachment role `own_pinned` is later than the fixtures, and is in none.
They have no compressed segment either.

The frames come from a temporary hook in `FrameCodec.encodeFrame`, during 20 random histories and the tests of punches, digests, revocations and names. A greedy cover kept the
shortest frames that show all 806 observed fields and enum values. `CredentialQuery`, `ReachabilityRequest` and `SharedStatementFrame` did not occur, and come from the fuzzer's seeds.
The test requires that each frame decodes and encodes to the same bytes, so it cannot notice two fields of one type that swap their meanings.

## Not run

`shared_core_fleet`; the controls of the scripts; five runs of the scripts that can pass by chance; `shared/bugs` after 39b34fda; the rest of `scripts/bugs` after fffb8ada; `baltic.cmd`.
