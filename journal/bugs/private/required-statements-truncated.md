# A post could be saved without a statement that its readers need

- **Found by** a model, by reading.
- **Cause:** `findRequiredStatements` ended at 1,024, with the removals before the keys. It also omitted ancestor epochs and the readers' own additions.
- **Fix:** the list is complete. A request that exceeds the limit goes only to peers whose status has the author's statement hash, and is not forwarded.
  The holder then writes all its statements to the roster file before it acknowledges.
- **Cost:** 8 bytes in each request for each member and ancestor epoch. Above the limit, saving waits for equal sets.
- **Tests:** `RequiredStatementsTest`, `ExcessStatementsTest`.
