# One member filled a replica's byte quota

- **Found by** a security review, by a model. A member understated the size of a history and filled a phone's 256 MiB, so a crew of
  three that needed this phone never saved a post.
- **Cause:** recruiters shared the slots fairly, but not the bytes.
- **Fix:** `RecruiterShares` charges each log to its first recruiter, durably and also as an archive. A recruiter's logs stop growing at
  15/16 of the quota that the others leave. Nothing is deleted.
- **Cost:** a phone replicates at most 240 MiB for one member, and a laptop 3.75 GiB.
- **Limits:** the sizes are checked once a second, so a faster transfer than 16 MiB/s can overrun a phone's reserve. A faulty member can
  still post into a channel that another has recruited for, which uses that member's share.
- **Test:** `ReplicaQuotaFairnessTest#postIsSavedWhileAnotherMemberUsesAllOfTheQuota`, which was an expected failure.
