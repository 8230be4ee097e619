# Evidence of a lost, unsaved message keeps a reader behind (open)

Found by the order fixer and the second reader, both models, in seeds 102 and 125 of `RandomFaultTest` (simulated). Both pass on c5910364.

**Cause.** Since [the fix for a full disk](bug-full-disk-false-caught-up.md), the signed head of every missing feed is evidence, also for a gap of one. A signature does not
show that the message was saved. If it was not, and every device that had it loses its store, the reader stays `behind` until `baltic forget-backlog`.

**Why the fix stays.** A false `caughtUp` is worse. Telling the two apart needs the holders' acknowledgements with the head.

**Test.** `RandomFaultTest.readerCatchesUpAfterAnUnsavedMessageIsLost`, an expected failure.
