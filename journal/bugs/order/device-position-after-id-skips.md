# `device_position_after_id_skips`

- **Found by:** The tester of the recent fixes, a model.
- **How it showed:** A reader took `offset` and `id` from the device stream. After the loss of `store/` and a restart, its resume of the channel skipped one message and repeated another.
- **Cause:** `DeviceStream` wrote no entries to `ServedOffsets`, unlike channel streams and history pages.
- **Fix:** It records each run of consecutive offsets that it reads.
- **Cost:** 8 bytes of disk for each message, now also on a device that reads only the device stream, and a read and an unsynced write for each such run.
- **Test:** `ResumeAfterIdTest.recordsMessagesOfDeviceStream`, and the script `order/device_position_after_id_skips`.
