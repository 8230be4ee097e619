# Dropped floor request

- **Found by** a model, in random history 95000911 (simulated) on 57a7cbb5. A device delivered an author's first posts
  after the later ones.
- **Cause.** The arrival of the retention policy restarted the device's poll. Two holders were still reading for its first request, and
  `FloorServer` dropped the second. They timed out and counted as unreliable, so every further poll asked only the one peer that had
  pruned. Its floor was taken after the wait for a second vote, and lowered a moment after the later posts had arrived.
- **Fix.** The server answers a peer's latest request after the one that it is reading for. The seed passes with this change alone.
- **Test.** `FloorServerTest`.
