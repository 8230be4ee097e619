# A post after a read error opened a channel without its options

- **Found by** random history 1000000000499 (simulated). A follower with `since` delivered excluded messages after their author's later ones.
- **Cause:** a log that fails to open is retried after 10 s. A post or a roster call opened it sooner, without `since` and without the pause.
- **Fix:** `NodeEngine.attachChannel` applies the options whenever it attaches a channel.
- **Cost:** none.
- **Test:** `ChannelOptionsAfterReadErrorTest`.
