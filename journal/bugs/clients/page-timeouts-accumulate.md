# The timeouts of queued pages added up

- **Found by:** A model, with `scripts/bugs/clients/page_timeouts_accumulate.py` on real processes.
- **How it showed:** After 20 abandoned reads without a holder, the next read took 20 s.
- **Cause:** Each group of four reads waited its own 5 s, and so did each part of an HTTP page.
- **Fix:** Only arriving bytes extend a queued read's timeout. Reads of one page share their requests. Just after a timeout, the read of an older page waits only if a peer can be asked.
- **Cost:** A read that begins during a request for the same page waits for that one to end.
- **Test:** `PeerPagesTest.queuedReadsShareOneTimeout`, `partsOfAStoredPageShareOneTimeout` and `abandonedReadsOnASlowLinkShareTheirRequests`.
