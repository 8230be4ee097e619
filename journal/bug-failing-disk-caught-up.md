# Failing disk caught up (open)

- **Found by** a tester, a model, before this round. A new follower reports `caughtUp` without a backlog that its only peer cannot read.
- **Cause.** Evidence needs a read of a segment. Without it, the peer's heads are unverified, and expire.
- **Attempt.** The timeout for a seed was made to need a compared peer that has not failed to deliver. The script still failed, probably
  because the holder withdraws its heads once it counts them as damaged. Five cases of `SyncStateTest#expiresUnverifiedHeadsOfItsOnlyPeer`
  failed too: promise 2 requires such heads to expire. It was reverted.
- **Not tried.** Each feed's signed head in the checkpoint, served as evidence without a segment. It changes the store's format.
- **Test.** `scripts/bugs/order/failing_disk_caught_up.py`, an expected failure.
