# A page timed out while it was arriving

- **Found by:** A model, with `scripts/bugs/clients/slow_link_page_never_arrives.py` on real processes.
- **How it showed:** At 256 kbit/s, each read of a page of 200 KB was empty after 5 s, and cost 400 KB.
- **Cause:** Only whole frames, of up to 240 KB, counted as progress. Each 1.5 s a further peer was asked, and the copies shared the downlink.
- **Fix:** The bytes of an incomplete frame count as progress, for at most 120 s for each frame.
- **Cost:** A slow or faulty holder that keeps sending delays a page, since no other is asked meanwhile.
- **Test:** `PeerPagesTest.pageArrivesOnceOverASlowLink`.
