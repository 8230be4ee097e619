# Damage to the first block of `wal` dropped all its entries

- **Found by** a code review, by a model. The test below showed it.
- **Cause.** Only the first block told which generation is the current one.
- **Fix.** The second page tells it too. If the first batch exceeds a page, a page of padding precedes it, so both pages start with a block.
- **Rejected.** Taking the first intact block anywhere: a later page can start inside a payload, with which a faulty member could imitate a generation and so write to any file.
- **Cost.** At most one page for each generation of 1 MiB. Release 0.2.0 reads the padding as an entry of a missing file.
- **Test.** `WriteAheadLogTest.damagedFirstPageCostsNoLaterPage`.
