# Private channels: late encryption, linked keys and quotas

## Problem

Tests on real processes found eight faults where private channels met another feature:

| Steps | Result |
| --- | --- |
| A member loses `store/` and saves a post through non-members. | It had forgotten the public keys, granted its new key to nobody, and every stream stopped. |
| A reader skips such a post, and restarts offline. | The skip was only in memory, so the device stream reported damage. |
| A keyed retry follows a store loss and a rotation. | Two copies: stores compared ciphertexts. |
| A follower is added while it is offline. | It still believed itself excluded, and delivered a later open post first. |
| About 125 rotations, or 15 with 127 members. | Each epoch listed all removals and each key needed its own grants, so the 256 KiB quota blocked the channel. |
| An offline author posts after a removal. | The post was encrypted when it was stored, and the removed member read it. |
| One signer exceeds its quota. | Carriers kept different statements, and saving needed equal hashes. |
| A device lacks a key or is no member. | "Caught up", and an empty list. |

## Decisions

The options were compared by reasoning; only the chosen ones were built.

**A draft is encrypted twice.** The outbox holds it under a key of the device. After a comparison the ciphertext replaces
it, and is synced before it is sequenced. That costs a second sync for each batch. Encrypting in memory would save it, but
a power loss after the push could then sign the post under another key. An author that was removed meanwhile makes a key
for the remaining members; dropping its drafts would lose stored posts.

**A request for acknowledgements names the statements that it needs**, and a holder waits for those. Comparing only the
key statements' hash was refused: any device can sign those kinds. The list also reaches relayed holders, which were not
checked before.

**Keys form a graph.**

| Option | Why not |
| --- | --- |
| A larger quota alone | 13 KB for each rotation of 127 members, all of which a new member needs again. |
| Key regression (a hash chain or tree), for constant size | An index that a restored author reuses gives a removed member the new key. Replacing one statement is also not atomic with its grants, and removals still need a tombstone each. |
| A scope that lists the members | 1 KB for each rotation, and a member whose addition the creator lacked stays outside for ever. |
| A scope that is only a hash | A member with an older roster cannot tell whether it may pass the key on. |
| **Each epoch links its parents' keys and lists only new removals** | Chosen. One grant opens the history, so old grants are evicted. |

State is still linear, at about 600 bytes for a removal and its rotation (computed). It counts against 16 MiB for each
signer across all channels, so that a faulty member cannot exhaust a heap, and exhausts only its own share. That is a
ceiling of about 27,000 removals by one administrator, and so a miss of "no number of rotations".

**The header carries the roster version that the author knew.** A non-member stops waiting for a private dependency only
if its own roster is as recent. "Excluded while caught up" was not enough, because a push overtakes a statement.

**`add-member` cannot refuse an unknown id by itself.** A node has no list of enrolled devices, and the documented order
adds a member before it has ever run. The command refuses with `--deployment`, and otherwise warns.

## Wrong guesses

- With named statements, I removed the rule that a new key reaches a peer before its ciphertext. Random histories then
  found streams that stopped for ever, in 3 of 200 seeds: the author lost its store within milliseconds of the push, and
  the epoch with it. The rule is back, with a timeout, and epochs are also kept in `identity/`.
- A paused non-member is never caught up, so it held open messages for ever. A paused channel is not waited for.

## Results

Real processes on shared, busy cores; one run each.

| | d823aec | Now |
| --- | --- | --- |
| Add, remove and post, then add a reader | Post 125 gets 409 | The reader gets all 3,000 posts |
| That blocked channel, upgraded | | Posts succeed, and a new member reads all 128 |

Each change rebuilds the key graph, so a cycle of three calls grew from 80 ms at 750 rotations to 310 ms at 2,750.
