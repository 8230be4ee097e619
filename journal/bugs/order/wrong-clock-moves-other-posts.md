# Wrong clock moves other posts (open)

- **Found by** a tester, a model. A device whose clock is an hour ahead posts with one neighbor, and the neighbor's
  reply then sorts after later posts of other authors.
- **Cause.** One neighbor cannot outvote a clock, and a reply must sort after what its author has seen.
- **Attempt.** `NetworkClock` took the lower of two clocks. The script passed, but a slow clock then wins against a correct one, and
  `FloorNegotiatorTest#excludesNoRecentMessageOfAuthorWithSlowClock` failed. It was reverted.
- **Why no signed sort key can fix it.** A posts, and B, whose clock is an hour lower, replies. Elsewhere C posts with a correct clock, at
  a time between those two. If B is right, the reply must sort before C's post; if A is right, after it. A and B observe the same in both
  cases, so they sign the same keys. A fix must withhold the post until a third clock is seen, which ends delivery between two isolated
  devices, or reorder the history afterwards, which invalidates the cursors of pages.
- **Test.** `scripts/bugs/order/wrong_clock_moves_other_posts.py`, an expected failure.
