# The repeat of a saved post is reported as stored

- **Found by:** A tester, a model.
- **How it showed:** With `wait=stored`, 20 of 20 repeats got `stored` without holders.
- **Cause:** A timer of 0 ms cancelled `saved()` before the holders were looked up.
- **Fix:** The holders are looked up before `stored()` completes, a cancellation does not discard a decided outcome, and the timer
  starts after `stored()`.
- **Cost:** One lookup for each request.
- **Test:** `BatchSavingTest#aRepeatIsSavedAsSoonAsItIsStored`.
- **Rejected:** By reasoning: asking for the status after each post adds a sync to every `wait=stored`.
