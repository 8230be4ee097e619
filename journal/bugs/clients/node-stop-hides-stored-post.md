# `baltic post` reports only a closed node for a post that is stored

- **Found by:** The clients tester, a model.
- **How it showed:** The node stopped while the command waited for `saved`. It printed "the node is closed" or "Connection refused", and a repetition posted the text twice.
- **Cause:** A failure with an unknown outcome read like a refusal, and the command's random key was not shown.
- **Fix:** After a connection error or a 5xx, the error says that the post may be stored, and names the key to repeat it with. A failed status request no longer hides a `stored` reply.
- **Checked:** The first fix covered only 503. Its tester, a model, showed that a post whose sync fails with 500 or 507 is published too (`storage/failed_sync_hides_stored_post`).
- **Cost:** None.
- **Test:** `UnknownOutcomeTest`, and `clients/node_stop_hides_stored_post`. The failed status request has no test.
