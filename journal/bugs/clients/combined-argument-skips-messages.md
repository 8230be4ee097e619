# A timed-out `thenCombine` of another future loses a batch (open)

- **Found by:** The tester of the store's and the library's fixes, a model.
- **How it showed:** `other.thenCombine(readNext(), decode).get(timeout)` lost 5 to 9 of 40 messages.
- **Cause:** `other` creates that stage, so the node sees neither its function nor its timeout, but only an access to the list.
- **Why it has no fix:** A program that receives the result makes the same calls to the node, [as with `anyOf`](indirect-retrieval-repeats-messages.md).
- **Test:** `clients/combined_argument_skips_messages`, an expected failure.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).
