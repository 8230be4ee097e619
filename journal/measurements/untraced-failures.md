# Failures that are not traced yet

Models found these. Only two have a directed test.

- Random history 9400245 (simulated) had a wrong order. It passes on c75b4b0e, 0a75293c and later; see [the traces](history-traces.md).
- Random history 1000000063003 leaves a pruned post in a later segment, probably the copy that a repair appended.
  History 1000000001343 broke a channel's order once, on 6207c05c.
- `audit_promises.py run --features`, seed 301: 26 `undelivered`. A private post stayed unsigned for 3 s while later open posts were
  saved, and then its author left. The cause is probably that of `access/short_connection_splits_posts`.
- A successor added a member and was killed, and that member stayed at `awaiting_key` (one run). An addition now carries its grant, and
  `PrivateKeyDurabilityTest.memberGetsTheKeyAfterTheSuccessorThatAddedItIsKilled` passes.
- A reader held a message for over 35 s for a predecessor that its `since` excludes, while no holder of that channel was online.
  Only a holder can tell whether `since` excludes it. `CrossChannelEvidenceTest` has this as an expected failure.
- `retention/paused_followers_hide_posts` passed for its tester, and a condensed copy failed once for the work on retention.
- Random histories 88320012 (`plaintext`) and 88320063 (`order`) failed beside the network fixes. They were not run without them.
- Random history 66100103 never ends, with the same trace before and after a1695355 to f91e2f78. While a thread loads a log, `VirtualThreads.addProtocolTask`
  runs a background task on that thread, which waits in `LogLoader.beginLoading`. By that stack, it is a deadlock of the single-threaded harness.
