# `retire` confirmed only the first 1,024 statements of a channel

- **Found by** a model, by reading. A unit test showed it; no script does. With 1,025 private statements the log was confirmed although no peer had
  received the last one, or one could not write it. That statement may be a removal or a key.
- **Cause.** `CopyTracker` cut its list at `ReplicateRequest.MAX_STATEMENT_COUNT`, in fingerprint order.
- **Fix.** A full list is sent only to a peer whose status has the same statement hash. The receiver of a full list waits until all its statements are written.
- **Rejected.** Several requests: an acknowledgement does not name the statements that it covers, so that needs a wire change.
- **Cost.** None below the limit. A holder of an earlier build with a full disk still acknowledges early.
- **Elsewhere.** `PrivateChannel.findRequiredStatements` has the same limit, but lists only the epochs from that of the oldest unsaved post. By reading, it
  takes hundreds of rotations during one unsaved post to reach it. It is unchanged.
- **Test.** `RetirementLimitsTest.waitsUntilPeersHaveReceivedEveryStatement` and `waitsUntilPeersHaveWrittenEveryStatement`.
