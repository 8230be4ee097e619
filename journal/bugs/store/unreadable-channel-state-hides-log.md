# An unreadable `state` hid an intact log

Found by a tester, a model: `scripts/bugs/storage/unreadable_channel_state_hides_log.py`.

The only holder could not read `channel-ID/state`. It served nothing of that channel, and its follower reported `current`.

**Cause.** A channel's session needs its state, and only ever retried the same read.

**Fix.** If the read still fails after 15 s while the log is open, `UnreadableStates` renames the file, and the channel continues as after the
loss of its state. Nothing is overwritten: the first later load that can read the file adds the values that are still missing.

**Cost.** The channel is unavailable for about 20 s. A value that was removed meanwhile can return.

**Test.** `ChannelIsolationTest.continuesWithoutUnreadableStateAndRestoresItLater`.
