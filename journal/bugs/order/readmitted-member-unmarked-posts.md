# A readmitted member's device stream had old posts after new ones, unmarked

Found by a tester, a model: `scripts/bugs/operator/readmitted_device_stream_order.py`.

The author posted private-1, open-1, private-2, open-2 while the reader was removed. After its addition, the reader's device stream had
open-1, open-2, private-1, private-2, none marked.

**Cause.** The device stream passes what a non-member cannot read. `OvertakenMessages` checked only messages below a pruned floor.

**Fix.** It also checks each private message whose roster version precedes the device's latest addition. An overtaken one is delivered with
the mark `backfill`. Default readers do not skip it, since no error has told them of a gap. A first addition had the same fault.

Writing the passed dependencies at each step would cost a removed member a sync for each post, so the existing search of the order finds them.

**Cost.** That search, once in a process that delivers such messages. The mark is bit 27 of a record's size in `device-stream/`. Release 0.2.0
reads it as a large size, which only shortens a batch.

**Test.** `LateAdditionOrderTest`.
