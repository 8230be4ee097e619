# Message sizes

[message-sizes.patch](message-sizes.patch) fixes the three `order/*_slow_catch_up` scripts in `scripts/bugs/open.txt`, with tests, documents and journal entries. Apply it with `git am -3`.
It has a size estimate for each feed, responses that count encoded bytes, a byte limit for previews, the compression of large headers, the rule for long round trips
in `SourceTarget`, and the random histories' steps for `MESSAGE_SIZES`.

It is not applied, because seed 124160 of `RandomFaultRunTest.passesTheExtendedSeedsThatOnceFailed` failed with it and passes without it:
d41 lacks 387 messages at its deadline, behind one slow relay, and d22 does not become caught up.

- The cause is unknown. The seed passed with an earlier version of the patch, on an earlier base, whose estimates and rates counted exact encoded bytes.
- The failure is the same without the patch's rule in `SourceTarget`, and without `PreviewFetcher.recordArrivingBytes` on relayed links.
- The patch has not been built or tested since the fixes of pages and of a holder's reads were split from it.

Still to run: the random histories with `MESSAGE_SIZES`, with and without the fix, and `baltic bench catch-up` before and after.
