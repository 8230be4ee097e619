# A refusal of lines listed an unposted id

- **Found by:** The tester of the clients, a model.
- **How it showed:** A repeated `post --lines --key` with one corrected line printed that line as stored.
- **Cause:** [The first fix](refused-lines-partly-posted.md) used a binary search, but later lines were known from the earlier request.
- **Fix:** The list ends at the first unknown id.
- **Cost:** Up to 1,024 lookups for a refusal.
- **Test:** `ApiServerTest.listsNoLineFromTheRefusedOneOn`.
