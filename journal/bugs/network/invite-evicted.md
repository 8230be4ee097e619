# The ninth invite ended the first

Found by a tester, a model, on c5910364. An offer stopped working at an age of 0.1 s, without notice.

**Cause.** `Invites.addHandshake` failed the oldest of eight pending invites, counting offers and acceptances together.

**Fix.** A device holds 64 open offers and 8 accepted ones, and refuses a further one with `overloaded` and the time until the oldest expires. A refused
acceptance does not use up the offer.

**Cost.** After eight acceptances that nobody completes, a user waits up to ten minutes or disconnects. **Test.** `InviteLimitTest`.
