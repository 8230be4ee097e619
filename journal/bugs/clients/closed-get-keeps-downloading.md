# A metered phone kept downloading after its client had closed the gets

- **Found by** a model; `clients/closed_get_keeps_downloading` showed 13 to 16 MB after the close of 20 gets.
- **Cause.** The server allows half-closed connections, so a close was only an input shutdown, and went unnoticed until a write failed.
- **Fix.** A get that has no response yet [probes its client](../../decisions/claimed-outcomes.md#closed-http-clients). The script then fetched 99 KB after the close.
- **Limit.** Once the body has begun, the close shows at the second write after it.
- **Test.** `AttachmentRoutesTest.probesTheClientOfAWaitingGet`.
