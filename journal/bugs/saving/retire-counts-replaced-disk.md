# `retire` counted a holder that had left and lost its disk

- **Found by** a tester, a model: `operator/retire_counts_replaced_disk`. `retire` exited with 0 with two copies.
- **Cause.** `CopyTracker` kept a complete acknowledgement after its link had closed, until the third one arrived.
- **Fix.** Until a log's handover is complete, an acknowledgement counts only while its link is open and responds. The device retains those links. Evictions use the same handover.
- **Cost.** A log is not confirmed by three members that are never online together.
- **Test.** `RetainedCopyTest.holderWhoseLinkHasClosedDoesNotCount`.
