# Unavailable attachments blocked the dashboard's others

- **Found by** a tester, a model, in Chromium.
- **How it showed:** Each held the only fetch for 20 s. A partial one said "network error", and every download was `attachment.bin`.
- **Cause:** One queue with one long timeout. A response that ends early has no error code. The name was not read from the message.
- **Fix:** Attempts of 1, 5 and 15 s, of which first attempts and stored content have connections of their own. After a failure the status tells how much has arrived. The name is the text before the reference.
- **Cost:** A tab uses up to four connections for attachments, of the browser's six.
- **Test:** `DashboardTransferIT`. Its partial response is simulated.
