# Failing disk caught up

- **Found by** a tester, a model: `scripts/bugs/order/failing_disk_caught_up.py`. A new follower reported `caughtUp`
  without a backlog that its only peer could not read.
- **Cause.** Evidence needs a read of a segment. Without it, the peer's heads are unverified, and expire.
- **First attempt.** The timeout for a seed was made to need a compared peer that has not failed to deliver. The script still failed, and
  so did five cases of `SyncStateTest#expiresUnverifiedHeadsOfItsOnlyPeer`: promise 2 requires such heads to expire. It was reverted.
- **Signed heads in the checkpoint** would prove nothing. A signature covers only a hash, and the channel and the sequence number are
  inside it, so a faulty member could present any signature of the author as any head. Only the whole message is verifiable.
- **Fix.** `CachedHeads` keeps the last message of up to three recently extended feeds in memory, from appends and from a read at the
  opening. A holder sends them to a peer whose request has met a read error, and to every peer while it awaits the repair of damage.
- **Cost.** For each open channel, at most 16 KiB of payloads or else one message, and one background read at the opening. A response
  with the request id 0, which earlier builds ignore.
- **Not covered.** A sole holder whose reads have failed since before the opening has nothing verifiable, and sends what a false
  announcer sends. A copy of the messages in another file would help while only the segments fail; that was not tried.
  A follower that has those three messages and lacks others gets no evidence either.
- **Test.** `UnreadableHolderTest`.
