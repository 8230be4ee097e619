# Damage in an unfollowed channel stopped the device stream

Found by a tester, a model: `scripts/bugs/storage/damaged_archive_stops_device_stream.py`.

After a kill, one damaged message of an unfollowed channel kept the device stream from delivering anything.

**Cause.** The replay of the order read every message after its checkpoint, and an archive is never repaired.

**Fix.** For a damaged message the replay takes the author and the sequence number from the index. If it was still held, its content is read when it is due.
A checkpoint at each unfollow was rejected, since a kill can precede it. The fix costs nothing; the archive stays damaged until it is followed again.

**Test.** `StoreFaultStreamTest.resumesDeviceStreamAfterKillWhileUnfollowedChannelIsDamaged`.
