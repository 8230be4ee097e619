# The documents promised that a complete page never gains a message

- **Found by:** A model, with `scripts/bugs/order/complete_page_gains_message.py` on real processes.
- **How it showed:** A complete page was [third, second, first]. After an offline author's return it was [third, second, late, first].
- **Cause:** The claim cannot be true. A reader sees the same whether or not an unreachable member has posted, and all devices share one order, in which a post keeps its time.
- **Fix:** No behavior changed. `complete` means that the page lacks nothing that was in reach, and an app merges later stream messages into the pages that it keeps.
- **Cost:** An app that relied on the old sentence must merge.
- **Test:** `scripts/bugs/order/late_post_joins_complete_page.py` replaces the script. It checks the first page, the stream, and the later page on three devices.
