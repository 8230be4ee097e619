# A follower with `since` is never a holder

The bug is open, and no fix was tried in code. A tester, a model, found it with `retention/since_follower_blocks_saving`.

- **Cause:** a holder must have the author's earlier messages, which `since` excludes, and a follower is not recruited as a replica.
- **What a fix needs:** history that is stored without stream offsets. Fetching it into the present log delivers old messages after newer
  ones, as in `order/since_replica_order`. An acknowledgement without it would be a false `saved`.
