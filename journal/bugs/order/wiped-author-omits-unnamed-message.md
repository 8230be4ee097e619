# A post after the loss of the store overtakes a message that no header names

- **Symptom.** The author posts job 1, a chat message and job 2, and loses its store while every holder of job 2 is offline. It recovers the chat
  message and the saved length 2. Its next post named only job 1, and a reader's device stream delivered it before job 2.
- **Cause.** A dependency needed the tag of its message. A saved length has none, nor has a head that two members have offered.
- **Rule.** A post follows every own feed up to the length that the device has evidence of. Above the last known tag it names
  `Dependency.fromLength`, which any message with that sequence number satisfies. The length must exceed all that this store has signed, or it could be a successor's.
- **Tests, seen to fail.** `CrossChannelEvidenceTest#postAfterLossOfStoreFollowsMessageThatOnlyASavedLengthCovers` on whole nodes, and six cases of `RecoveredOrderTest`.
- **Cost.** One more dependency until the feed is recovered. Readers of both channels hold the post until a holder returns, as for any saved predecessor.

## Options (reasoned, not built)

| Option | Why not |
| --- | --- |
| Publish the tag with each saved length | It enlarges every statement, and covers neither earlier statements nor offers. |
| Readers take a header's saved lengths as dependencies | It changes the waits of every post, and successors do not inherit those lengths. |
| Sign no post while another feed has evidence | One channel's offline holders would stop the saves of all. |
| The tag 0 for every length | Releases and inherited dependencies are keyed by tag, so two lengths would be confused. |

## What remains is undecidable

The author now omits a saved message M only if it has no evidence that M has left its disk. There are two such states.

1. Nothing that it has recovered names or covers M. Its state is that of an author that never posted M, which must be able to post.
2. A recovered header names M as unsaved, and the store was lost within the second before M's saved length was published. Its state is that of an author whose
   M was lost with the disk. That one must let readers pass M, or they would wait forever.

In both, no holder of M has been compared with the author. They are the limit "A restored author without a holder" of `docs/promises.md`.
On a forked feed, a length does not tell the branch either.
