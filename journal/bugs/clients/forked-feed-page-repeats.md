# A page of a forked feed was downloaded many times over (fixed)

- **Found by:** A tester (a model), with `clients/forked_feed_page_repeats_download`.
- **Showed as:** 1.1 to 2.2 MB for a page of 50 KB.
- **Cause:** After any fork, the holder answered each message with its own range, up to the next signature.
- **Fix:** It joins consecutive messages that the log shows on one branch.
- **Cost:** The holder reads one hash for each message of a forked feed in a page.
- **Test:** `PeerPagesTest`.
