# A checkpoint of a former order repeated messages in the device stream

Found by the storage tester, a model: `scripts/bugs/storage/stale_order_checkpoint_repeats_messages.py`.

A device lost the end of its `.order` file and was killed later. Its device stream then had five messages twice.

**Cause.** `DeviceStreamLog` ignored a checkpoint beyond the order's end, but left the file. Once the rebuilt order was long enough,
the next opening accepted it.

**Fix.** An opening also compares the checkpoint's stream hash with that of its last record. It durably empties a checkpoint that it rejects,
before any append.

**Cost.** One read of 40 bytes for each opening.

**Test.** `DeviceStreamTest.repeatsNoMessageWithCheckpointOfFormerOrder`. Without the fix, only its case `isRestored` fails, with 12 messages
instead of 8. The script covers the kill.
