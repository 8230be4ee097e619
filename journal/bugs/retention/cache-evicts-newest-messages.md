# A cache evicted the channel's newest messages

Found by the client tester, a model, on 3c98c371 (`clients/cache_evicts_newest_messages`). After a catch-up and a lower limit, the offline page lacked the three newest messages, while 20 MB of older ones remained.

**Cause.** Segments are in the order of arrival, and a catch-up completes the short feeds first.

**Fix.** Before an eviction, `EvictedMessages` copies the messages that are newer than the first kept ones into one file, which history pages include.

**Cost.** A second scan of the evicted index rows, and a rewrite of up to 1 MiB for each eviction while copies exist.
**Left.** The copies take at most a sixteenth of the limit or 1 MiB, newest first. A page that reaches an evicted clock is still `complete` only with a peer.

**Test.** `EvictedMessagesTest`.
