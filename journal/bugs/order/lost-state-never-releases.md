# Lost state never releases

- **Found by** a tester, a model. An author loses an unsaved post with its store, recovers a later one, and then restarts without `state`;
  readers hold that saved post for ever.
- **Cause:** `DependencyAuditor` saw an own header only when a peer supplied it, and kept the result only in `state`.
- **Fix:** after the loss of `state`, `OwnHeaderScanner` passes every own header of every log to the auditor, with its saved lengths.
  The scan survives a restart, and keeps an unfollowed log open. The last header alone need not name the lost post.
- **Cost:** one background read of the own messages. A `forget-backlog` from before the loss of `state` has to be repeated.
- **Test:** `LostDependencyTest#releasesLostPostAfterTheLossOfState`, and `scripts/bugs/order/lost_state_never_releases.py`.
