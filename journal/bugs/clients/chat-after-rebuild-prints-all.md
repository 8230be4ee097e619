# After an index rebuild, Chat printed the whole history as new

- **Found by** a model, as a tester; `clients/chat_after_rebuild_prints_all` showed it with 400,000 messages.
- **Cause.** Chat subscribes after `messageCount`, which is documented to be 0 while a start rebuilds the index.
- **Fix.** It first calls `getHistoryFloor`, which waits for the log. `notify` already did.
- **Test.** The script, which CI runs. It depends on the rebuild's duration, so it could pass by chance.
