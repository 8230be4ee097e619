# Restored draft follows successor

- **Found by** a tester, a model. A device posts with an empty store, and is then restored from a backup with an unsigned post;
  new readers get that post after its successor in another channel.
- **Cause:** `chat2` names the draft `job2`, and `job3` of the later store names `chat2`. `FeedWriter` signed `job2` after `job3`, which
  closes a cycle, and readers broke it at `chat2`. `Publisher.precedesDraft` had the same fault: it read only the header of a recovered
  head, so `job2` could name a successor of `chat2`.
- **Fix:** `DraftFollowers` searches the other feeds, from where the draft names them, for the posts that name a draft. A binary search then finds
  the first message of the draft's feed that follows one. The draft forks before it, and names no such message.
  Bounds on its sequence number are lowered to the branch.
- **Not fixed:** if the post that names the draft arrives only after a new post has named the draft by a higher sequence number, or
  after the draft was signed, the draft stays at the feed's end. The author cannot know the order then.
- **Cost:** a fork. The search runs only for drafts of an earlier process in a feed whose head was recovered, and reads at most 64 ranges of each feed.
- **Test:** `RestoredDraftTest`, and `scripts/bugs/order/restored_draft_follows_successor.py`.
