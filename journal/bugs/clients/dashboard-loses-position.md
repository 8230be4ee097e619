# The dashboard loses its reader's position during a catch-up

- **Found by:** `DashboardUpdateIT.marksAndThenFillsTheGapOfASlowCatchUp`, which failed again after [its own race](dashboard-test-races.md) was fixed. A model traced it.
- **How it showed:** A reader at the gap was left with that gap and "Too many newer messages have arrived". With seven copies of the test running at once and
  logging the list's state every 20 ms, 7 of 39 runs failed. A dozen runs with injected request delays had all passed.
- **First cause:** The list relied on the browser's scroll anchoring, which did not keep the position when the gap in view was filled. The view then showed old messages, and kept them.
- **Second cause,** in 1 of 160 runs after the first fix: one reload lacked the previewed message in view, and the page never tried again. By reading, a preview can end before its message is readable.
- **Fix:** Each rendering restores the position of the first visible message. An incomplete history that lacks the preview in view changes nothing, and a missing preview is looked for again.
- **Cost:** Layout reads in each rendering of a view that is not live. A preview that is really out of reach costs a reload of about 1,100 messages every 5 s or more.
- **Test:** `DashboardHistoryIT.fillingAGapKeepsTheMessageThatIsBeingRead`; one case fails without each fix. The first test then passed 140 of 140 runs, seven at once.
