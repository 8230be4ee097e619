# The device stream delivered from unsynced records

Found by a tester, a model: `scripts/bugs/storage/device_cursor_lost_after_full_disk.py`.

A read failed on a full disk, its retry delivered 92 messages, and after a power loss their cursor got 410.

**Cause.** The failed append had written some records, which the next opening counted without a sync.

**Fix.** `DeviceStreamIndex` syncs its last file when it opens, which costs one sync. It also no longer takes a failed lookup for an empty file.

**Test.** `StoreFaultStreamTest.syncsOrderThatAnEarlierAppendHasLeft`.
