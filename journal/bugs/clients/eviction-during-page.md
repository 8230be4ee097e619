# A complete page omitted the messages of a segment that was being evicted

- **Found by:** A model, with `scripts/bugs/clients/eviction_during_page_omits_messages.py` on real processes.
- **How it showed:** A cache's page was `complete`, and lacked 119 saved messages.
- **Cause:** The node looked up which messages of the peer's page it had, dropped those, and then read its own page from a newer view of the index.
- **Fix:** `ChannelReader.compareHistory` does both in one view, and repeats both if the floor has moved.
- **Cost:** None.
- **Test:** `ComparedPageTest`.
