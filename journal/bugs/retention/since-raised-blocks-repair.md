# since_raised_blocks_repair

- **Found by** the author of the fix of private channels, a model, in random histories 1000000001010, 1000000001062 and 1000000001145 (simulated).
  `scripts/bugs/retention/since_raised_blocks_repair.py` shows the second cause.
- **Effect.** A damaged message that precedes `since` was never repaired. The fix of `since_raised_ignored` had caused it.
- **Cause.** The lost messages counted as a backlog, and got a floor. And no peer's head leads to a branch below an existing floor.
- **Fix.** A damaged feed gets no such floor. Damage below one makes its history owed, as [hidden history](../../decisions/hidden-history.md).
- **Cost.** The repair downloads that author's skipped backlog.
- **Test.** `RaisedSinceTest#repairsHeldMessageThatPrecedesSince`; one of its two cases fails without the fix.
