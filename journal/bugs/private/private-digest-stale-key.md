# A digest change reached a removed member

Found by a tester, a model, on c5910364. The author changed a map offline, and came online on one LAN with the removed member.

**Cause.** Digest steps were sealed at once, on the first link; only posts waited.

**Fix.** `DigestGate` applies the check of [the undetected outage](private-undetected-outage-stale-key.md). Until it has passed in the present connection, the device behaves as one without a digest, and is
not `caughtUp`. Each pushed change and each delta waits for a further check. Checking every step was rejected: it doubles the round trips of a hop again.

**Cost.** 8 s until `caughtUp` in a private channel with a digest, and two round trips more for each hop.

**Replies, fixed later.** A summary or request that answered a peer was sealed without a new check, so a removed member could query an author
that was cut off from the administrator. `RosterCheckTest.digestRepliesWaitForEveryResponsivePeer` failed with that. Now a query, its reply and a graft repeat the
last pushed summary, and a request waits for a check. Holding each reply for a check was rejected by reasoning: idle members query each other every 30 s, and
would compare their statements each time. A hop costs one more round trip (counted, not measured).

**Tests.** `RosterCheckTest.digestWaitsForALaterLink` and `digestChangeWaitsForEveryResponsivePeer`.
