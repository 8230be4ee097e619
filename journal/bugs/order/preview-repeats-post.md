# A preview repeated a stored post

- **Found by:** A model, in random history 1000000004494 on 565fdc58 (simulated).
- **How it showed:** A history page with a preview had one message id twice, with offsets 330 and 0.
- **Cause:** The author had signed the post on two branches. The store shows such a post once, but `HistoryReader.mergePreview` compared only conversation positions, which differ between the copies.
- **Fix:** A post is not previewed if the log has its id, and otherwise only at its earliest previewed copy.
- **Cost:** One index lookup for each previewed message, for each page that asks for a preview during a catch-up.
- **Test:** `HistoryTest.previewsNoSecondCopyOfAPostThatWasSignedTwice`.
