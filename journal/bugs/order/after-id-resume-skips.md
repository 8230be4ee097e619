# After id resume skips

- **Found by** a tester, a model: `scripts/bugs/order/after_id_resume_skips.py`. After an erased store was fetched
  again, a resume with `after` and `after_id` skipped one message and repeated another.
- **Cause.** The new log had the same message at that offset after other messages, and the request has no hash of the prefix.
- **Fix.** `ServedOffsets` keeps the prefix hash of each offset that a channel's stream has served, in `identity/`, which outlasts the
  store. A resume is refused if the device has ever served that id at that offset after other messages. Without a record, it is refused
  if the log has gained the offset since it was opened and nothing has served it, which is the state after a restore of the whole directory.
- **A wrong first version** identified a message by its post id. Two authors with one key and payload have the same.
- **Cost.** 8 bytes of disk for each served message, which retention does not free, and a read and an unsynced write for each batch. A reader
  of the new log that stops at such an offset is refused too, because its request is the same, and must read again from 0.
- **No fix exists** for a restore of the whole data directory, once another reader has been served that offset or the node has restarted.
  The device's files are then those of a device that never had the lost history, on which the identical request is correct.
  Detecting the restore would not help: a reader of the lost log and a reader of the new log send the same offset and id to the same
  node, and need opposite answers. Refusing both would end every resume by `after_id` on that device. After a restart without such a reader,
  the node cannot tell either: earlier releases leave no record, and a power loss erases unsynced ones.
- **Test.** `ResumeAfterIdTest`, where the two readers' identical requests are a passing test and an expected failure. The audit's case of a damaged log now requires 410 for another prefix.
