# A digest change reached a removed member

Found by a tester, a model, on c5910364. The author changed a map offline, and came online on one LAN with the removed member.

**Cause.** Digest steps were sealed at once, on the first link; only posts waited.

**Fix.** `DigestGate` applies the check of [the undetected outage](bug-private-undetected-outage-stale-key.md). Until it has passed in the present connection, the device behaves as one without a digest, and is
not `caughtUp`. Each pushed change and each delta waits for a further check. Checking every step was rejected: it doubles the round trips of a hop again.

**Cost.** 8 s until `caughtUp` in a private channel with a digest, and two round trips more for each hop.

**Left.** A summary or request that answers a peer is sealed without a new check. In the first round trip after an outage too short to be noticed, it
can use the old key. It describes the state, and for `LastWriterWinsMap` holds no value.

**Tests.** `RosterCheckTest.digestWaitsForALaterLink` and `digestChangeWaitsForEveryResponsivePeer`.
