# An empty `versions/ID` file makes `set-retention` print a stack trace

- **Found by:** A tester, a model.
- **Cause:** `SignedVersions` threw `IllegalStateException`, which the command line reports as a defect.
- **Fix:** It throws `UncheckedIOException`, which is reported in one line that names the file. The file is not read as version 0,
  because the new statement could then lose to an earlier one without notice.
- **Cost:** None.
- **Test:** `CommandOutcomeIT#anEmptyVersionFileIsReportedWithoutAStackTrace`.
