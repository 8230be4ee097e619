# Other channel ignores own evidence

- **Found by** the order tester, a model: `scripts/bugs/order/other_channel_ignores_own_evidence.py`. An author had signed evidence of its
  own missing messages in one channel, and its post in another channel preceded them.
- **Cause.** A post named only own messages that the log had.
- **Fix.** `EvidencedHeads` stores the missing own messages that a peer has served or that a recovered header names as saved, and posts in
  the other channels depend on them. If the evidence is erased, the author releases those dependencies.
- **Rejected.** Waiting for the messages: one absent holder would keep the posts of every channel unsaved.
- **Cost.** Readers of both channels hold the post until a holder returns. Evidence that is only a saved length names no message, and
  adds no dependency.
- **Tests.** `RecoveredOrderTest#postDependsOnEvidenceOfOwnMessageInAnotherChannel`, `#postDependsOnMissingMessageThatARecoveredHeaderNames`.
