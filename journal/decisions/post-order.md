# An author's order across channels and forks

## Problem

W10 and W9: readers got an author's messages out of order across channels, and across the branches of a fork. Saving may not wait
for another channel, so a post must be able to name a predecessor that has no sequence number yet.

## Options

| Option | Outcome |
| --- | --- |
| Sequence a post only after its predecessors are saved | One channel without holders stops all others. Ruled out by the design. |
| Name the predecessor's hash | Unknown until it is sequenced, and different if it is signed again after a power loss. |
| Predict its sequence number | After a restore the prediction names an old message, so the successor is delivered early. |
| Predict, and sign a correction when it moves | Works, but needs a statement for each alternation of an offline batch. |
| A lower bound, and a tag of the post's id and timestamp | Chosen. It is exact in the usual case, and a move needs nothing. |

The post id alone is a bad tag. An application that retries a lost post after a restore reuses it, and the retry then depends
on the message that waits for it.

The header is fixed when the application posts, except for the clock of a device that is behind, which is stored before signing. So a post that is signed again
after a failed sync is normally the same message, as in format 1.

## Releases

My first version released a missing dependency as soon as the author was current in its channel. The extended random faults
showed a restored author that was current inside a partition, and released its own saved messages a second later. (The order
violation that led there, seed 24, turned out to have another cause, in the merger.) A release cannot be undone, and a late one costs only time.
Now a header says whether its predecessors were saved; those are never released, and the others after a minute of being
current. A post that was saved just after it was named can still be released wrongly, if its holders stay away for that minute.

A release names the last surviving message. That must exclude posts made after the loss, which depend on the held messages and
would close a cycle. I kept that bound in memory at first. The minute's delay made a restart in between likely, so it is stored.

## Unverified claims (B1)

0.1.0 waited without limit while a peer kept offering own messages, and 5 minutes after it left. Both now share one budget of 40 s
online, which only a verified own message renews. It is above the 30 s that `remembersOwnMessagesThatItHadNoTimeToFetch` demands.
Seeds 314313 and 321660 pass, but much else changed their timing, so `OwnFeedRecoveryTest` is the real check.
