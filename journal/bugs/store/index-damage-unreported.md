# Index damage went unreported if its rebuild ended first

**Finder.** A model, which repeated the tests with random delays after thread wake-ups and syncs.

**Symptom.** `StoreFaultStreamTest.waitsForRebuildOfIndexThatAReadFindsDamaged` failed in 1 of 100 such runs: the read was correct, but the status had no
`recentFailure`, so an operator would not have learned of the faulty disk.

**Cause.** A read that finds damage requests the rebuild, and then reports the failure only if its log is still the current one. If the rebuild had
already replaced the log, `ChannelReader.readLog` repeated the read without a report.

**Fix.** It reports the damage before it repeats the read. The test then passed 100 of 100 runs. There is no cost.

**Wrong guesses.** Pages that the segment check had cached, and a run layout that depends on timing. A pause before the damage changed nothing, and the
layout was the same in 16 runs.

**Test.** `FaultIsolationTest.reportsIndexDamageIfTheRebuildEndsBeforeTheRead`.
