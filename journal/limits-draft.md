# Draft of the limits for docs/promises.md

Some of these answers are not built yet.

(For docs/promises.md. Check that Baltic-Resume, the message of `device revoke` and expiredOfferCount have landed.)

## Limits

In these cases two situations look the same to a device, and need opposite answers.

| Limit | What can happen | What to rely on |
| --- | --- | --- |
| Resuming by offset | After a restore of the whole data directory, `after` and `after_id` can skip one message and repeat another. | Only `cursor` has promise 3. Other resumes have the header `Baltic-Resume: unverified`. |
| A revocation in a partition | A revoked or replaced administrator can add a device among members that have not heard of the change. | A revocation binds only the devices that have received it, as `device revoke` says. |
| An undone addition | The added device may already have read the history. | `remove-member` reports `keyDisclosed` once a grant has been sent. |
| A sole source that sends nothing | It looks like a false announcer, so its offer expires and `caughtUp` becomes true without its messages. | The status has `expiredOfferCount`, and `doctor` warns. |
| A restored author without a holder | Its next post can overtake an earlier one in another channel that it does not know. | The order across channels holds for posts made after the recovery. |
| Idempotency keys of earlier builds | Once retention has removed the post, its key can accept another payload. | These keys expire with their posts. |
| Dependencies of earlier builds | Retention can remove the only header that orders two channels. | Such messages have channel order only. |
| Wrong clocks | A reply to a post from a fast clock sorts after posts that were made later. | Conversation order is causal, and chronological only with correct clocks. |

CHANGELOG row: | `post --lines` decodes UTF-16, ends a line at CR too, and refuses invalid UTF-8 and NUL. | Convert other encodings to UTF-8, or post raw bytes to `/lines`. |
