# The device stream continued at its old offset in a replaced log

Found by a tester, a model: `scripts/bugs/storage/device_stream_log_replaced.py`.

A channel's directory was deleted under a running follower. A resume then repeated five messages and omitted five.

**Cause.** The prefix at a scan position was compared only when a channel was added.

**Fix.** `DeviceStreamLog.extendOrder` compares every channel's prefix after each step of the merge, and before it stores the result. A notification
from the store was rejected, because a recovery can finish in the middle of a step.

**Cost.** At most one index lookup for each channel and step.

**Test.** `StoreFaultStreamTest.tellsOpenReaderThatLogWasReplaced`.
