# A follower can still claim `caughtUp` behind a slow holder

`order/indirect_follower_claims_caught_up` failed in 17 to 19 of 20 channels before `SourceWait`. On the final code it failed its one run, in 2 channels, after the follower had a relayed
link to the holder. Two runs shortly before had passed.

**Guess, not traced.** Once the holder is compared and current, it is its neighbor's seed, so the neighbor no longer reports it, although its offers wait behind other channels.

**Tried.** `indirect-source.patch` reports such a seed too, and does not count a seed with expired offers. The script passed 3 of 3 with it. But `SlowAuthorTest` fails, probably from the further statuses, and
so does the patch's own test, for an unknown reason. Next: report a seed only while over 128 messages are missing.
