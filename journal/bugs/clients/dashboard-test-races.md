# The dashboard's test of a slow catch-up fails intermittently

- **Found by:** CI, once, after three local passes of the same test.
- **How it showed:** `DashboardUpdateIT.marksAndThenFillsTheGapOfASlowCatchUp` ended with "timeout: consecutive messages".
- **Cause:** The test asked for an older page, and scrolled to the gap without waiting for it. The page usually arrived about 130 ms before that scroll. If it
  arrived later, it scrolled the list to the old messages. The dashboard keeps those for their reader, and says that too many newer ones have arrived.
  A delay of 600 ms on that page reproduced the timeout. That was not the only cause: the test failed again, for [two faults of the dashboard](dashboard-loses-position.md).
  CI kept no page state, so which of the three it met is unknown.
- **Fix:** The test waits for each page. Its workload, limits and final assertion are unchanged.
- **The same mistake elsewhere:** Reading the other browser tests gave six more races, none of them seen to fail: a scroll undone in the same frame, a reload that could abort
  a request, three assertions ahead of a reply, and a source that published only after the reader had returned.
- **Left:** While that notice is shown, the list is not reloaded, so its gap still reads "have not arrived".
- **Check:** The browser tests were repeated with random delays around every request and after every wait. With delays of up to 900 ms,
  `pagesBackAndShowsWholeMessages` exceeded its 90 s while still loading, because the page asks for the state of each own post in turn.
- **Fix of that timeout:** Those requests ran in the view's queue of updates, so each older page waited for up to 182 of them. They now run beside it.
  `DashboardChannelIT.pagesBackWhileTheStatesOfOwnPostsAreLoading` answers none of them, and timed out before.
  With random delays of up to 900 ms before and after every request, `pagesBackAndShowsWholeMessages` timed out in its one run before the fix, and took 21 and 27 s after it.
