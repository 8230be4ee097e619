# A grant for every member

## Problem

A member id is a hash, so nothing could be encrypted for an added device until it had followed. Three failures came from that:

| Failure | Shown by |
| --- | --- |
| A sole member's saved posts were lost with it, although it had added a member. | `PrivateKeyDurabilityTest#memberWithAnUnknownCredentialReadsASoleMembersPost` |
| `retire` erased the only device with a grant, which did not know that it had one. | `UndecryptedGrantTest#lastRecipientWithoutLogWaits` |
| A direct message to an offline phone was never `saved`. In a larger channel it was, and the phone needed a second member online. | `MemberGrantTest`: 9 of its first 10 cases failed before the change. |

## Rule

No addition exists without the device's credential, and every key is granted to every member. The cryptography is unchanged: HPKE to the
X25519 form of the Ed25519 key, which only a sole member used before. Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is an addition refused? | Always without a credential. | Only once the channel has a key: a direct message adds first and posts afterwards, so it would still wait for a follow. |
| Who grants to a credential? | Every author, from a statement that the administrator publishes. | Only the administrator: another author's rotated key would depend on one of the two. |
| How is a credential found? | An expanding ring search over the membership's links. | The old request statement: a new channel has no other carrier, and each mistyped id stayed for ever. A registration at the directories: idle devices would pay for it. |
| What bounds these grants? | A quota of 256 KiB for each signer, which evicts the oldest. | Permanent, as before: 127 members cost about 38 KB for each rotation, so 16 MiB last for about 440 (computed). One replaceable statement for each member: a restored signer could replace a grant that a saved post needs. Ordinary batched grants: a removal could not withdraw them. |

The request statement, the carriers' responder and the 5 s retry alarm are gone. The protocol module grew by one frame and its flood, about 150 lines.

## Wrong guesses

- I expected the existing lookup to suffice. It asked only the channel's carriers.
- Granting widely opens a leak: only a grant's signer can withdraw it, and it may be offline at the removal. A device that knows of its removal therefore
  decrypts no grant to its credential. That binds only an unmodified device, like the 10 s delay.
- The delay ran again after each restart for grants that had long been decrypted. With a grant for most members that would have held drafts and retirements, so it now covers only missing keys.

## Costs

- An unknown id costs four floods and 10 s. A faulty member can use up the forwarding limit, and so make lookups beyond a neighbor fail.
- A rotation signs one statement for each member that has not followed.
- A modified device that was added and removed without following can now keep its grant in any channel, and not only in a sole member's. It could always have followed in between.
- A recipient whose author is offline reads 10 s after its first follow, and a restart within that time repeats the delay.

## What remains

- Members from earlier releases, and appointees that were never added, have no credential until a member that knows it publishes it. `UndecryptedGrants` and
  `hasKeyRecipient` stay for them, with their old limit.
- Once another member has followed, a grant waits for the roster check, or a replaced administrator would disclose the history. An administrator that is lost in that time
  leaves the grant to that other member.
- A withheld key (`WithheldKeyTest`): a correct author now grants even without the reader's public key, but a faulty one still stops streams.
  A stalled draft that holds open posts, and an epoch that a restore has lost, do not depend on grants, and are unchanged.

## Second reading: an undone addition has read the history

The claim is that no implementation avoids this. Verdict, by a model that did not write the claim: **it holds, given that an addition must carry its key.**
Take two runs. In both, a sole member adds a device, spreads that, and loses its links. In the first it is destroyed; in the second it removes the device while offline.
All other devices get identical input. Promise 1 requires the member to read in the first run, so it reads in the second. Withholding the addition together with its grant
only moves that instant. No delay helps, since the second run can stay offline for longer.

The truthful answer cannot be exact either: the administrator cannot know whether a sent frame arrived, or whether another member has granted. `keyDisclosed` is therefore false
only where it can be ruled out, and true after a restart. An administrator that was restored from before an earlier addition of that device cannot know of it.
`MemberGrantTest#lateRemovalReportsTheDisclosure` runs the second run.
