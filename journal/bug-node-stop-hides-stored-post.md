# `baltic post` reports only a closed node for a post that is stored

- **Found by:** The clients tester, a model.
- **How it showed:** The node stopped while the command waited for `saved`. It printed "the node is closed" or "Connection refused", and a repetition posted the text twice.
- **Cause:** A failure with an unknown outcome read like a refusal, and the command's random key was not shown.
- **Fix:** After a connection error or a 503, the error says that the post may be stored, and names the key to repeat it with. A failed status request no longer hides a `stored` reply.
- **Cost:** None.
- **Test:** `UnknownOutcomeTest`, and `clients/node_stop_hides_stored_post`. The failed status request has no test.
