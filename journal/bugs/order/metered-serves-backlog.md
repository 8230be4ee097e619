# Metered serves backlog

- **Found by** a tester, a model: `scripts/bugs/order/metered_serves_backlog.py`. Metered devices served a whole backlog
  although an unmetered holder was reachable.
- **Cause.** After a `METERED` refusal the request was repeated as a fallback at once, before the membership had linked other carriers.
- **Fix.** The refusal starts a search: the device requests more sources, and spares metered peers for up to 5 s while a carrier is
  unlinked or uncompared. The own feed, and what a post waits for, are exempt.
- **Cost.** Where only metered peers can be linked, a backlog pauses for up to 5 s in each minute.
- **Test.** `FetchSchedulingTest#sparesMeteredSourceWhileAnotherCarrierMayBeLinked`.
- **A second cause.** On a busy machine the script still failed in about half of its runs, in one of eight returns. The search ran out
  because the phone [ignored its broker's answers](answer-on-second-connection.md).
- **Limit.** An unmetered holder that cannot be linked within the 5 s is not awaited.
