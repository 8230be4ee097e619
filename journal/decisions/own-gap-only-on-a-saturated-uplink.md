# An author uses the live lane for a gap only on a saturated uplink

All figures are simulated, and a model traced them.

The rule of `journal/bugs/network/own-gap-starves-behind-pushes.md` first applied to every author, although only one whose pushes fill its uplink needs it.
Three tests that had passed then failed. All three passed with that commit reverted, and they pass with the rule limited to an uplink that is over half full. So does `SlowAuthorTest`.

The limit restores the earlier behavior of fast authors. It also changes the runs' timing, and it does not remove the weaknesses that the traces showed:

| Test | Failure | Trace |
| --- | --- | --- |
| `SlowHubTest`, first test | An isolation of 11.5 s, against a limit of 10 s | The congested hub lost its last working links in two channels, one after the other. Its new link to the other hub delivered no frame for 12 s, and the next link in the second channel took 8 s. |
| `RandomFaultRunTest`, seed 124160 | A follower was not caught up at the end | A symmetric laptop's only three peers were replicas. They all retired within 0.3 s, 61 s after it had caught up, and it lost `caughtUp` 0.6 s before the run ended. |
| `NonHolderCrowdTest`, `MAX_BYTES` | One of eight posts was not saved within 10 s | Not traced. |

Also tried: without the rule that merge links replace no others, `SlowHubTest` passes, but that rule fixes a split. Suspending it only on a congested member did not help.
Not tried: staggering the retirement of replicas, which would give a follower time to replace each link.

With the limit, `ProcessorShortageTest.membersThatTrailLiveMessagesBecomeCaughtUp` failed: one member trailed by 120 to 200 messages and made no claim for 33 s.
It passes with the state update after each response restored, so the optimization that skipped that update amid a backlog is reverted. The trace does not prove that the skipped updates were the cause.
Applying the live lane also to CPU-limited authors did not help.

`AttachmentSchedulingTest.catchUpGetsTheDownlinkAndTheGetSurvives` failed once at 128 kbit/s before that revert, with 196,608 bytes against a limit of 190,000, and passed alone. After it, 30 runs in one JVM
all had 131,072. The failure is not explained.
