# Sixteen busy replicas kept a seventeenth channel from being saved

- **Found by** a tester, a model: `storage/busy_replicas_starve_channel`. No post of one channel was saved in 90 s. Seventeen different authors had the same result.
- **Cause.** A waiting post displaced only an idle replica, or one of a recruiter with more slots.
- **Fix.** Failing that, it displaces the oldest replica that has had its slot for 15 s and fetches no backlog. Its log stays as an archive.
- **Cost.** With more busy channels than slots, each channel's posts wait for a turn now and then.
- **Test.** `RetainedCopyTest.busyChannelsTakeTurnsInTheReplicaSlots`.
