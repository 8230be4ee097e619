# One channel's file stopped the node

Found by a tester, a model: `scripts/bugs/storage/unopenable_file_stops_node.py`.

With EIO on opening one `.index`, `node run` exited, and the other channel was not served.

**Cause.** The opening needed the derived file, and its exception escaped from the start, the status and the measuring of archives.

**Fix.** A derived file that cannot be opened is [rebuilt](read-error-truncates-log.md). For other files `DiskStore.getReader` returns a reader whose
methods retry, the status shows that channel without messages and names the failure, and an archive that cannot be measured is still offered.

**Cost.** The device stream fails while a followed channel's log cannot be opened.

**Tests.** `ReadErrorTest.opensLogWithAnyDerivedFileUnusable`, `StoreFaultStreamTest.startsAndReportsStatusWhileOneLogCannotBeOpened`.
