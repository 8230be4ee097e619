# untimed_repeat_before_pruning

- **Found by** the random histories, seed 5121, while the floors were being changed.
- **Effect.** A restored author signed a pruned draft of release 0.1.0 again, and a reader that still held the original delivered it twice.
- **Cause.** Such a post has no header to mark it as a possible repeat, and was compared only if the reader's own feed had a floor.
- **Fix.** It is also compared in every log with a retention policy, at one index search for each such post.
- **Test.** `PrunedPrefixTest#deliversNoRepeatOfUntimedPostUnderRetentionPolicy`.
