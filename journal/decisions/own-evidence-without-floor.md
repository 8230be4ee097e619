# An author's evidence of expired posts, when every floor is lost

Random histories 3000043000792 and 5000000300058 left a post `stored`. The cause stays open.

The author has lost its store. An own post in another channel states that its feed was saved up to some length. No online device has those
messages or their floor: in the second seed, the author and all three holders were erased 23 s after the save, and the author again
four days later. The messages are older than the retention period, but the author's age of the evidence restarts with its store. So it waits
one more period, or for `forget-backlog`.

| Option | Result |
| --- | --- |
| Expire the evidence by the signed timestamp of the post that states it | Not built. A post from a slow clock looks expired while an offline holder still has its predecessors, so `caughtUp` would be a wrong answer. |
| Stay `behind`, but sign new posts by that timestamp | Not built. With a slow clock, readers get the new posts before saved, unexpired ones. |
| Ask peers for how long they have held the evidence | Not built. It needs a new frame, and a peer that has kept its store for a whole period. |
| Excuse it in the model | Rejected: the wait is longer than the policy requires. |

A change of timing made the first seed pass without a fix, so `OpenHistoryBugsTest` now has the steps in place of the seeds.
