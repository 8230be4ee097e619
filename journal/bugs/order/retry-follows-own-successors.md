# A retry that follows its own successors

- **Found by:** Random history 3000000003114 (`gap` and `order`, simulated), on 54cc6b55 and 8bcd5bdd.
- **How it showed:** An author lost its store with nine unsaved posts, and retried the fourth. It had recovered later posts of another channel, so the retry depended on them.
  A reader got the retry first, and the lost branch later. Its device stream delivered the fifth to ninth post before the fourth.
- **Cause:** The original became a repeat, without an offset. Its successor waited for the repeat's dependencies, but not for its post.
  Only a presumption by sequence numbers connected the two, and that is the first thing that a cycle overrides.
- **Fix:** The successor of a repeat depends on its post. That closes a cycle, which proves that the repeat is the original, so the post is delivered at the original's position.
  If new posts precede the retry on its branch, it cannot move. A message of another channel then stops waiting for the lost branch, as it does on readers that lack that branch.
- **Cost:** An index lookup for each repeat, and one for each run in a cycle.
- **Tests:** The three of `RepeatedPostTest` from `successorOfARepeatWaitsForItsPostOnAnotherBranch` on, seen to fail.

The other options are reasoned, not built:

| Option | Why not |
| --- | --- |
| Break the cycle by timestamps | With a slow clock, a new post would overtake the saved posts that it names. |
| Take the retry from the middle of its run | The replay of the stream and each dependency assume that a run is delivered from its start. |
| Deliver a post as soon as either copy is ready | Without a cycle the reader cannot tell the original, whose dependencies must hold. |
