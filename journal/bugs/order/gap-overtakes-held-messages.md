# A gap overtakes held messages

- **Found by** the random histories 5000000800427 and 5000000912108 (`silent_jump`), run by models. A reader of the device stream gets `PRUNED`, then an author's
  messages 39 and 40, and then 46 with no error between them.
- **Cause:** StreamMerger put a gap into the order as soon as it scanned it, also while earlier messages of that log were held for their dependencies.
  A rebuild or a reader's late return makes that likely, since one channel is scanned before the others. The checker was right.
- **Fix:** A scanned gap also extends each held run whose feed it interrupts, and is repeated when that run ends. It interrupts a feed if it is a lost message
  of that author, or if the feed has a floor above the run. The gap is the run's last offset, so the checkpoint's format is unchanged.
- **Not chosen, by reasoning:** Delaying the gap would either hold the other authors behind one author's dependency, or let their feeds jump without it.
  Repeating it after every held run would report gaps in feeds that have none.
- **Cost:** One more `PRUNED` for each interrupted run, and one index lookup for each held run of the channel when a gap is scanned. A feed's runs can exceed
  the limit of 16 by one for each gap.
- **Test:** `HeldFeedGapTest`; four of its five cases fail without the fix. On 5b88faf7, seed 5000000800427 fails, and passes with the fix, with a `PRUNED` between
  sequences 9 and 12. On 1f8934bb it passes without the fix, so `HeldFeedGapTest` replaces its expected failure.
- **Not reproduced:** 5000000912108 passed without the fix in one run each on 294bc0ab and 1f8934bb, so only its recorded trace links it to this cause. Runs of that seed
  can differ. One difference is the file that a fault deletes, presumably because index runs have random names.
