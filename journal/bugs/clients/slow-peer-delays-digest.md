# One slow follower delayed a digest for all

Found by the tester of the clients' fixes, a model. It was a regression of [the pacing of summaries](busy-digest-starves-deltas.md).
Beside a follower at 64 kbit/s, a change reached a fast one after a median of 2.6 s, against at most 0.1 s before.

**Cause.** All peers shared one round, which ended with the slowest.

**Fix.** Each peer has its own round and pause. **Cost.** On one slow uplink the peers' pauses no longer coincide, so deltas may get less of it.
**Test.** `ApplicationDigestTest.slowPeerDelaysNoSummaryForAnother`.
