# Unfollow during merge stops device stream

- **Found by** a tester, a model. A removed member unfollows its private channel while its device stream merges a backlog,
  and later follows it again; the device stream then stops permanently, also for its open channels.
- **Cause:** DeviceStream.useLog takes a snapshot of the followed channels for a whole step, but StoreStreams.readEntries looks the name up
  again. After the unfollow it gets null, omits the test isPending, and the step appends undecryptable messages to the durable order. Once
  the channel is followed again, readMessages waits at the first of those records for a key that a removed member never gets.
- **Fix:** `StoreStreams.readEntries` uses the step's snapshot of the names. Returning nothing for an unfollowed channel would break the
  replay of its deliveries. A store that already has such a record is not repaired.
- **Cost:** None.
- **Test:** only `scripts/bugs/clients/unfollow_during_merge_stops_device_stream.py`.
