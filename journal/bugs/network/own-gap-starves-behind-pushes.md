# A slow author's pushes starved the response that its child needed first

Found by a model when `SlowAuthorTest` failed after an unrelated change of timing.

**How it showed.** The author's only child had a gap, and forwarded nothing for over 17 s. The other members then fetched their own copies, so the author uploaded 1.4 to 1.7 times its posts.

**Cause.** The child asked for the gap on the bulk lane, and the pushes behind the gap filled the uplink on the live lane.

**Fix.** An author answers on the live lane if an eager peer asks for one span within the last 128 messages of its own feed, while it sends at over half of its uplink's measured capacity. A client matches a response by its id on either lane, also in 0.2.0.

**Test.** `SlowAuthorTest` at 2 Mbit/s with offline posts: 1.62 times without the fix, and 1.28 with it. Seven other seeds do not change.
