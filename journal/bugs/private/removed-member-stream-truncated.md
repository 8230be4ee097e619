# A removed member's stream ends before messages that it can read

The bug is fixed for the device stream, and open for the channel's stream. A tester, a model, found it with `access/removed_member_stream_truncated`.

- **Cause:** catch-up appends feed by feed, so a post from after the removal can precede another author's earlier one. The streams wait
  at the unreadable post, because a new addition would make it readable. History pages have every readable message.
- **Attempt:** `PrivateReader.openPost` passed over the unreadable messages of a removed device. With that,
  `PrivateKeyDurabilityTest#readmittedMemberResumesByOffsetWithoutAGap` fails: the reader gets offsets 1 and 3, is added again, resumes
  after 3, and never gets the saved post at 2. That silent gap is worse, so the change was undone and the test kept.
- **Why a salt is not enough:** a `Cursor` could record the pass and fail later, but a plain offset or a message id cannot. A fix needs a
  log order in which each epoch's messages precede those of later epochs, or a stream with offsets of its own.

## Other designs, by reasoning only

They apply equally to a withheld key (`WithheldKeyTest`).

| Design | Obstacle |
| --- | --- |
| Fetch the readable part of each feed first | Only a range's last message is signed, and a range can span a rotation. |
| Renumber the messages after the unreadable one | `messageCount` and history pages have already published those offsets. A reader that starts at one would silently skip a message. |
| Refuse an ambiguous offset after the key has arrived | The reader starts again from 0, and is refused at the same offset. |

## The device stream

- **Fix:** if a former member's scan stops at a post from after its removal, and some author's next post is readable, `StreamMerger` holds the
  unreadable ones in *suspended* runs. These delay no other channel, and neither `heldCount` nor a release covers them. After a new addition
  they are delivered at later cursors, so no reader has a gap. The checkpoint's format is unchanged.
- **Cost:** a former member reads one message of each author whenever that channel changes. After a new addition it gets the suspended posts author by author.
- **Not extended to a withheld key:** the same path would then run at each ordinary late grant, and the channel's stream would wait all the same.
- **Tests:** `PrivateKeyDurabilityTest#removedMembersDeviceStreamHasEachReadablePostOnce`. `#removedMembersChannelStreamHasEachReadablePost` and the script,
  which checks the channel's stream, are expected to fail.
