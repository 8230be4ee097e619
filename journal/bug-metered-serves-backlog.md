# Metered serves backlog

- **Found by** a tester, a model, before this round: `scripts/bugs/order/metered_serves_backlog.py`. Metered devices served a whole backlog
  although an unmetered holder was reachable.
- **Cause.** After a `METERED` refusal the request was repeated as a fallback at once, before the membership had linked other carriers.
- **Fix.** The refusal starts a search: the device requests more sources, and spares metered peers for up to 5 s while a carrier is
  unlinked or uncompared. The own feed, and what a post waits for, are exempt.
- **Cost.** Where only metered peers can be linked, a backlog pauses for up to 5 s in each minute.
- **Test.** `FetchSchedulingTest#sparesMeteredSourceWhileAnotherCarrierMayBeLinked`.
- **Open again.** On a busy machine the script failed in 2 of 4 runs on c3c8f37f and a2aac781, each time in one of its eight returns.
  It also failed in 2 of 3 runs on 57a7cbb5. The remaining cause is not traced.
