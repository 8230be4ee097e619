# A restart forgot the punch budget

Known from [the budget's design](../../decisions/punch-budget.md), and shown by a model's test: two processes of one phone took 1,792 mappings in 80 s, against a limit of 896.

**Cause.** `MappingBudget` lived in memory, while a NAT keeps mappings for five minutes.

**Fix.** The charges are stored with their wall-clock times, and a lease counts as a charge until it is released. A stored time in the future counts as now.

**Cost.** About two small writes for each punch. A device that restarts with a spent budget stays on relays for up to five minutes, also on another network.

**Test.** `PunchBudgetRestartTest.twoProcessesOfADeviceKeepTheLimitTogether`.
