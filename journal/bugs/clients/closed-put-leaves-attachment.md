# A put whose client left kept an attachment that nobody could read or delete

- **Found by** a model, in a code review; `operator/closed_put_leaves_attachment` showed it.
- **Cause.** The response, which has the only copy of the key, is sent after the wait for `saved`. Nothing checked that it was sent.
- **Fix.** If the write of the response fails, the node deletes the attachment. A [probe](../../decisions/claimed-outcomes.md#closed-http-clients) makes that write fail after an orderly close too.
- **Elsewhere.** `baltic attachment put` lost the reference at Ctrl-C. A shutdown hook prints it.
- **Limit.** A client that dies between the node's write and its own read looks like one that has the reference. Holders keep what they have pinned already.
- **Test.** `AttachmentRoutesTest.deletesAPutWhoseClientLeavesWithoutTheReference` and `AttachmentIT.interruptedPutPrintsItsReference`.
