# A retry of the same lines gets a key conflict

- **Found by:** A tester, a model.
- **How it showed:** Two concatenated files with byte-order marks gave other payloads when they arrived in one read.
- **Cause:** The API strips a mark from the first line of each request, and the command cuts requests where its input pauses.
- **Fix:** The command strips leading marks and trailing carriage returns from every line, which leaves the API nothing to strip.
- **Cost:** Such bytes cannot be posted with `--lines`.
- **Test:** `LineBatcherTest#leavesNothingThatTheApiStripsFromSomeLinesOfARequest`.
