# since_raised_ignored

- **Found by** a tester, a model: `scripts/bugs/retention/since_raised_ignored.py`.
- **Effect.** A returning phone fetched the excluded backlog of a known author before the owed message.
- **Cause.** Only unknown feeds were polled for a floor.
- **Fix.** A feed that ends before `since` is polled too, also during its download, and its successors are not requested speculatively.
- **Cost.** One poll for such a feed. An author's sequence numbers can jump in the stream, without a 410.
- **Test.** `RaisedSinceTest`.
