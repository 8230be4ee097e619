# pruned_damage_false_gap_at_peers

- **Found by** the record tester, a model: `scripts/bugs/retention/pruned_damage_false_gap_at_peers.py`.
- **Effect.** An author's next post gave every other follower's readers a 410.
- **Cause.** The intact prefix before a lost message stays a head, which the post named as a fork.
- **Fix.** `OwnFeed` names no head whose successor is lost and below a floor.
- **Cost.** None.
- **Test.** `FloorReasonTest#namesNoPredecessorOfLostAndPrunedMessageAsFork`.
