# doctor reported a repaired own feed

A tester, a model, found it, with `scripts/bugs/operator/doctor_stale_own_feed.py`. Its advice could lead an
operator to delete `store/state`.

**Cause.** It read a counter of losses, which never falls.

**Fix and cost.** `own_feed_losses_ended` counts the repairs, and `doctor` warns while it is the lower one. It costs nothing.

**Test.** `DoctorChecksTest.warnsAboutLostOwnPostsUntilTheyReturn`, and the counters in `OwnFeedRecoveryTest`.
