# Metered holders never served a page

- **Found by:** A model, with `scripts/bugs/clients/metered_holders_refuse_pages.py` on real processes.
- **How it showed:** Each read returned no messages after 5 s, with links to four current holders.
- **Cause:** The request for a page had no fallback flag, and a peer that had answered `METERED` was not asked again.
- **Fix:** Once no other holder is left, the request is repeated with that flag. Any peer that has refused is asked again after 1.5 s.
- **Cost:** Such a page takes up to 1.5 s longer while another carrier may link. Metered holders of release 0.2.0 still refuse.
- **Test:** `PeerPagesTest.meteredHoldersServeAPageAsTheLastResort`.
