# A holder's crash during a fetch left a silent gap, or held later posts

Found by the tester of the second fixes, a model. Retention was extended, and the only holder of old messages crashed while a follower fetched them.
The follower's streams gave messages 1 to 162 and then 1501, without a 410. In other runs it held the later post for more than 60 s.

**Causes.** The floor was the feed's first branch and the fetched history a later one, so a reader from the start skipped the gap as leading.
The peers that had pruned were last polled while the floor was not owed, so their next poll, which ends the wait, was five minutes away.

**Fix.** A gap is leading only if the log had no lower message of the feed. All peers are polled again once no holder has offered the history for 15 s, and until then none outvotes it.

**Cost.** The author's later posts wait those 15 s. A holder that returns after they were delivered is not asked: order and delivery cannot both hold.

**Tests.** `PrunedPrefixTest#showsGapAfterInterruptedHistoryToReaderFromStart`, `HistoryFetchTest#deliversLivePostAfterGapOnceHolderOfItsHistoryHasFailed` and `#keepsHistoryBeforeLivePostIfItsHolderLinksAgain`.
