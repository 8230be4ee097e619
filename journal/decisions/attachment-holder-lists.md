# Holder lists for attachments

## Problem

Logs repair themselves by comparison. An attachment had one record, at its author, of three receipts that were final unless their signer was revoked.
Testers lost saved attachments with new disks, with handovers that the author never heard of, and with a deletion that removed the record.
In 200 random histories with the new checks (seeds from 5000000100000), 8 had a lost holder that nobody replaced, and 6 erased a last copy that showed 0.

## Rule

The author and the holders all store the list of holders, and replace one only on proof of its loss: a revocation, or its own statement.
Each receipt starts a whole retention period. The same 200 seeds then passed. Only the chosen options were built, except where a result is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a new link find a loss? | Two probes: the most recently changed shared list, and a random one. Any difference requests all. An older store lacks the newest change, and the random probe resumes an interrupted exchange. | A digest of the shared lists: holders prune at different times, so it would usually differ, and send everything on each link. |
| How is a loss recorded? | Each device removes the member from its copy, at the same version. | A new version: two concurrent removals would each restore the other member. |
| Who replaces? | The author at once; each holder after 10 s and 30 s for each lower id. Before its turn it visits the channel's holders for a newer list. | Only the lowest holder: it may be offline for weeks, or run 0.2.0. |
| Whose list counts? | That of a member of the stored list, or of the member that got the last receipt. | Anyone's: one faulty member could name false holders to the author. Signed lists: three credentials and signatures in each record. |
| What does the author do with a later list from anyone else? | It removes the holders that the list omits, and collects receipts for them. Its next version supersedes that list, by at most 1,024 placements. | Ignoring it, which was built first: `operator/absent_author_ignores_successors`. Asking the named holders first: a faulty member would choose itself, and its next list would count. Keeping `saved` meanwhile: the receipts may never come. Adopting any version: the highest one would block all later lists. |
| Where is it stored? | One state value for each attachment, as the author had. | One for each distinct list: smaller, but each change rewrites a set of ids. |
| What distinguishes an expiry from a loss? | A tombstone of 8 bytes, for three periods. | One flag for each channel, which was built first: a holder restored from a backup then never reported a loss there (`holderThatIsRestoredAfterAnExpiryPinsALaterAttachmentAgain`). |
| When does a tombstone stop counting? | It stores its period, and is removed under a longer one or none. The policy is looked up only while a linked member's list counts on the copy. | Looking up every channel with a tombstone in each run: a holder without the log would answer up to an hour late, and ask in vain. Leaving it to the list's sender: a new frame kind, and a holder may have no policy either. |
| What does the status show? | `?` for any own or pinned file. | A linked holder's confirmation: holders are rarely linked. |

## Wrong guesses

- I took a delay of 10 s for harmless. The first pruning run comes after 15 s, so a holder that returned after the period replaced a revoked one,
  and the new copy had a new period. `operator/expired_attachment_blocks_retire` showed it. An attachment with a running period now waits 30 s longer.
- My first test of a stale relayed receipt passed without the fix, since the author happened to ask the relay again first.
- Dropping relayed receipts with their delegate looked simpler. A member with two neighbors needs one of them, so an old one is requested again instead.

## Cost

One simulation for each seed, of 500 devices for 120 s with photos (`workload generate steady --photos-within-s 30`): release 0.2.0, and then this
change together with the other fixes of that hour. The p99 of 133 to 161 saves is about the second slowest. I did not trace the tails of seeds 4361 and 9303.

| Seed | Saving, p50 (ms) | Saving, p99 (ms) | `catch_up_excess_s`, p50 | The same, slowest of 13 to 16 |
| --- | --- | --- | --- | --- |
| 4361 | 602; 606 | 872; 1,458 | 1.31; 1.29 | 1.36; 1.34 |
| 9301 | 651; 655 | 1,004; 1,044 | 1.25; 1.25 | 1.43; 1.37 |
| 9302 | 602; 598 | 893; 905 | 1.29; 1.25 | 1.40; 1.46 |
| 9303 | 729; 737 | 1,028; 1,130 | 1.25; 1.25 | 1.50; 2.07 |

The start of a holder with very many pins reads one record for each, which is not measured.

## Limits

A pin from release 0.2.0 has no list until its author links to it or a member is revoked, so an erased holder of it is not noticed before.
A loss is noticed only over a link to a member of the list. Members that replace one holder without meeting each add a copy, and nothing deletes a surplus.
A holder that keeps its copy for over three periods, for lack of the policy, takes the others' expiry for a loss.
