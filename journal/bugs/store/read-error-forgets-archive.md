# Read errors made a holder forget an archive

- **Found by** a tester, a model: `scripts/bugs/storage/read_error_forgets_archive.py`. After 20 s of read errors during a visit, the holder
  served its intact log to nobody until a restart.
- **Cause.** Messages count as lost after 10 s of errors, so `ChannelTable.archiveLog` took the log for empty, and closed it.
- **Fix.** A log with damaged messages is not empty. Such an archive stays open, so that its checks continue, and is advertised again
  when it regains messages.
- **Cost.** An archive with permanent damage stays open. A visitor that is no longer linked is not told of the recovery.
- **Test.** `ArchiveTest.servesLogAgainOnceItsMessagesAreReadable`.
