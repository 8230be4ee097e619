# Evicted post stays stored

- **Found by** a tester, a model. A device evicts a channel with an own saved post, and one holder of that post is then revoked;
  the post is `stored` for ever.
- **Cause:** an emptied log is no archive, so a query opened no session, and nothing asked for new acknowledgements of its floor.
- **Fix:** a query that the outbox cannot answer opens the log of a cache too.
- **Cost:** that log is open until the floor has three holders again.
- **Test:** `EvictedPostTest#revokedHolderIsReplaced`, and `scripts/bugs/clients/evicted_post_stays_stored.py`.
