# A batch is reported saved with its last post

- **Found by:** A tester, a model.
- **How it showed:** An offline batch whose last key named a saved post got 200 `saved`, and its new lines were lost with the
  author's store.
- **Cause:** `saved()` awaited only the last request, which need not be the last in the feed.
- **Fix:** A batch with keys awaits each post, and reports the holders of the newest. `baltic post --lines --key` awaits every
  request.
- **Cost:** Two more lookups for each line of a saved batch with keys. The command sends such lines twice.
- **Test:** `BatchSavingTest`, and `CommandOutcomeIT` for the command.
