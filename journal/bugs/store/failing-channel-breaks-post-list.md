# One channel's failing syncs broke the list of unsaved posts

Found by a tester, a model: `scripts/bugs/storage/failing_channel_breaks_post_list.py`.

While one channel's syncs failed, up to 95 of 200 requests for `/v1/posts` got 500.

**Cause.** The list waited for a sync that reports every file's failure.

**Fix.** It waits only for the channels that it lists, and `StoredValue` only for the device's files. It costs nothing.

**Tests.** `StoreFaultStreamTest.listsUnsavedPostsWhileSyncsOfAnotherChannelFail`, `ChannelIsolationTest.reportsNoChannelFailureToSyncOfDeviceFiles`.
