# A large log without its index did not open on a full disk

Found by the store tester, a model: `scripts/bugs/operator/large_store_full_disk.py`.

The only holder had an intact log of 480,000 messages, no index and a full disk. The follower got none of them.

**Cause.** A rebuild that could write no run kept its memtables, at 648 bytes for a message that arrived alone, and gave up at a
quarter of the heap.

**Fix.** The rebuild encodes those runs in memory (`CheckpointWriter.encodeCheckpoint`), at about 100 bytes for such a message. The next
checkpoint that can be written merges them into a file.

Rejected: deleting the `.index` files to make room, which gives up the second copy of the headers on a disk that has just lost
a file; and a run in the temporary directory, which is usually on the same disk.

**Cost.** None while the disk has space. The limit remains a quarter of the heap for each log: by arithmetic, about 1.3 million single
messages with the default heap, where it was 207,000. A larger log needs a larger heap or free space, and the error says that the disk is full.

**Tests.** `MemoryRunTest`. Both cases fail without the fix, and the second also if a checkpoint names a run that is only in memory.
