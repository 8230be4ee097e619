# A read error dropped a post's dependency on another channel

- **Found by** the author of the fix of private channels, a model, in random history 1000000000007 (simulated).
- **Cause.** An own head whose message was unreadable was left out of the frontier, which was then recorded as complete.
- **Fix.** A fetched head needs no read. For another unreadable head, the recorded frontier stays, and the next post reads again.
- **That was incomplete:** in history 1000000063074 a kill preceded the recording of the frontier. `UnreadHeads` now delays the signing
  until the head is read, and the post then names it.
- **Cost and limit.** Posts in other channels stay `stored` for up to 10 s, once. After a longer error they follow only the recorded frontier,
  which [now has every saved post](long-read-error-breaks-post-order.md).
- **Test.** `LostPostTest`.

Superseded by [whole-frontier drafts](../../decisions/whole-frontier-drafts.md).
