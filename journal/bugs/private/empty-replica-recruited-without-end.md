# An empty private channel lost `caughtUp` every 76 s

Found by random history 5000000300064, and traced by a model.

The only follower of a private channel without messages had a `since`. Its state was `unknown` for 1.7 s in every 76 s, and the check met one of those.

**Cause.** A carrier with a `since` recruits a replica once it has seen an archive. An empty replica retires after 60 s, and becomes an
archive because it has the roster. The follower lost its last peer each time, compared again, and recruited the same device 15 s later.

**Fix.** Only an archive that has reported a message is a reason to recruit. Keeping the empty replica would also end the cycle, but take a
slot for each such channel.

**Remaining.** If an archive with messages leaves for good before a replica has any of them, the cycle can still occur.

**Test.** `EmptyReplicaTest`.
