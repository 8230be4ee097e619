# The cost of the first fixes after 0.2.0

## Posts

`baltic bench api --posts 2000 --messages 20000 --authors 200` ran on 8 idle cores of an AMD EPYC, three times for each commit, alternately. Reads did not change.

| | 3c98c371 | 9aca252f |
| --- | --- | --- |
| Library, posts/s | 3,300, 3,445, 3,784 | 2,874, 2,901, 2,879 |
| Median time to save, ms | 2.68, 2.49, 2.38 | 3.13, 3.12, 3.45 |
| HTTP, posts/s | 1,861, 1,950, 2,132 | 1,525, 1,712, 1,474 |

The cause is not profiled. Two runs with posts of 100 B, on a loaded machine, exceeded 45 s and 70 s; that is not traced either.

## Rosters

Adding and removing 1,500 members took 84 s, against 42 s with 3c98c371. With 5,500 members, `access/appointment_large_roster` exceeds 900 s on shared cores.

## Random histories

All ran in virtual time.

| Seeds | Commit | Result |
| --- | --- | --- |
| 200 from 5000000100000 | f5f340ef | One failure, which 8ef57279 fixes |
| Fewer than 300 from 5000000300000; the run timed out | 3e89a810 | Three failures, not traced: 5000000300058, 5000000300064 and 5000000300102. `OpenHistoryBugsTest` has them. |
