# doctor measures another volume

- **Found by:** The operator tester, a model.
- **How it showed:** With `store/` on its own full volume, `doctor` reported free space.
- **Cause:** It measured the data directory.
- **Fix:** It reports the smaller of `store/` and `identity/`.
- **Cost:** None.
- **Test:** `DirectoryChecksTest`.
