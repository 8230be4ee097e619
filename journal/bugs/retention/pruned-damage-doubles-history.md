# pruned_damage_doubles_history

- **Found by** the record tester, a model: `scripts/bugs/retention/pruned_damage_doubles_history.py`.
- **Effect.** History pages had messages twice.
- **Cause.** The repair copies a lost message's successors to the floor's branch, and both copies have one conversation position.
- **Fix.** A page skips a row whose position it has just added.
- **Cost.** None.
- **Test.** `PrunedPrefixTest#replacesLostMessageBelowFloorWithGapAndAppendsItsSuccessorsOnce`.
