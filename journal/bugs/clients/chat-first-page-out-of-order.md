# Chat printed new messages before its first page

- **Found by:** The tester of the clients, a model.
- **How it showed:** On a new device, the newer messages of one author came before the older ones.
- **Cause:** The stream printed new messages while the page waited for the catch-up.
- **Fix:** Chat keeps the last 50 skipped messages, and prints them before the first new one.
- **Cost:** Up to 50 messages in memory.
- **Test:** Only the script `clients/chat_first_page_out_of_order`.
