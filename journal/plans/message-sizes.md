# Message sizes and pages

[message-sizes.patch](message-sizes.patch) fixes the scripts under "Sizes and pages" in `scripts/bugs/open.txt`, with tests, documents and journal entries. Apply it with `git am -3`.

It is not applied, because seed 124160 of `RandomFaultRunTest.passesTheExtendedSeedsThatOnceFailed` fails with it and passes without it:
d41 lacks 387 messages at its deadline, behind one slow relay, and d22 does not become caught up.

- The cause is unknown. The seed passed with an earlier version of the patch, on an earlier base, whose estimates and rates counted exact encoded bytes.
- The failure is the same without the patch's rule in `SourceTarget`, and without `PreviewFetcher.recordArrivingBytes` on relayed links.
- The simulator fetches no pages, so the changes to `PageFetcher`, `HistoryReader`, `PagedPosts` and `ChannelReader` can probably be applied alone.

Still to run: the random histories with `MESSAGE_SIZES`, with and without the fix, and `baltic bench catch-up` before and after.
