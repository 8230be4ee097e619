# A follower without a link in its channel claimed `caughtUp`

Found by a model, in the `field` workload with 20,000 simulated devices.

**Cause.** A channel's discovery ended after 20 s, or after two failed links to each carrier that a directory named, and never started again
without a link. The member then took itself for the only follower.

**Fix.** A member without a link in a channel needs, every 25 s, a directory's conclusive reply that names nobody unlinked. Otherwise the discovery is
overdue: the channel is not settled, and the claim is withdrawn until a link or such a reply comes.

**Cost.** A complete member is not `caughtUp` while the only other carrier is registered and cannot be linked. A directory keeps a dead carrier
for 28 s, so the last follower can lose the claim for some seconds. Posts do not wait for this beyond their own timeouts.

**Test.** `IsolatedFollowerTest`. The workload was not run again at that size.
`#onlyFollowerIsCaughtUpWithoutADirectoryReply` shows the cost, as an expected failure. That member gets no reply, like the one that lacks messages.
