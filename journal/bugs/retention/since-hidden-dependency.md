# Since hidden dependency

- **Found by** a tester, a model: `scripts/bugs/order/since_hidden_dependency.py`. With `since` in one channel, the device
  stream had an author's later post before an earlier one in another channel.
- **Cause.** A post named only the channels that had advanced since its predecessor, which the floor hid. The reader guessed in its stead:
  it waited until the other channels had been current, and then took the oldest timestamp.
- **Fix.** At signing, `FrontierChain` copies the predecessor's dependencies into the header's extension, and marks the header if they cover
  all of the author's channels. `StoreStreams` uses them for a message above a floor only, or `baltic release` would not end an author's
  waits. Drafts do not store them, which keeps the outbox small. Unmarked headers keep the old rule.
- **Rejected.** Dependencies in the floor: they would be the word of peers, and change the store's records.
- **Cost.** 3 bytes in each header, about 21 more for each other channel that the author has posted in, and about 7 for each direct
  dependency, computed from the encoding. An author in more than 33 channels repeats nothing, and its readers keep the old rule.
- **Tests.** `FloorOrderTest#holdsMessageForDependencyOfExcludedPredecessor`, `FrontierTest#postRepeatsTheDependenciesOfItsPredecessor`.
  The old rule has two expected failures: `CrossChannelEvidenceTest#deviceStreamOrdersAuthorOf34ChannelsAboveSince`, which passes with 33 channels, and
  `FloorOrderTest#ordersMessagesOfAnEarlierReleaseAboveTwoFloorsAgainstTheirTimestamps`.

Superseded in part by [backfill.md](../../decisions/backfill.md).
