# Previews had messages that `since` excludes

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** History pages with previews had older messages than `since`. If a feed began among the 50 newest messages, they also reached the streams.
- **Cause:** A peer sends its newest messages whatever the requester's `since`, and a range from a feed's start attaches before a poll has added the floor.
- **Fix:** A previewed range that begins before `since` is dropped. A pushed range or a signed head is shown without such a prefix. The own feed is exempt.
- **Cost:** If fewer than about 50 messages follow `since`, some have no preview. The dropped ranges are still transferred.
- **Test:** `ExcludedHistoryTest#previewsNoMessageOlderThanSince`; the script `retention/hidden_history_stays_behind`.
