# An open stream continued in a replaced log

Found by a tester, a model: `scripts/bugs/storage/open_stream_log_replaced.py`.

A recovery at run time gave messages other offsets. An open stream repeated up to five and omitted as many.

**Cause.** `ChannelSource` compared its cursor's prefix only before the first read.

**Fix.** It compares it after every read, and fails with `OFFSET_MISMATCH`. That costs at most one index lookup for each batch.

**Test.** `StoreFaultStreamTest.tellsOpenReaderThatLogWasReplaced`.
