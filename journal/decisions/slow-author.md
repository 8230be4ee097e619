# An author signs only as fast as its tree link drains

**Problem.** A phone on 2 Mbit/s uploaded 276 posts of 65 KB 2.7 times (simulated; 2.0 times after posting offline). It signed a batch
every 250 ms at the latest. The pushes timed out and were announced, so five laptops each requested their own copy. Later pushes passed
the gap at a higher priority than the repairs.

**Decision.** The next batch waits while every eager link is still sending. A link that does not drain ends the wait after 1 s, or after
20 s if the own uplink is saturated. The posts stay `stored` meanwhile.

| Simulated, payload uploaded | Before | After |
| --- | --- | --- |
| 2 Mbit/s, online; the last post is saved after | 2.71 times; 204 s | 1.01 times; 76 s |
| 2 Mbit/s, posted offline | 2.04 times | 1.02 times |
| 0.5 Mbit/s, 70 posts | | 1.07 times |

- A limit of 5 s failed at 0.5 Mbit/s (1.9 times): three copies of the first post share the uplink, and one timeout starts the avalanche.
- **A log cursor for each child was not built.** For an author it is this rule: the outbox is the cursor. For a forwarder whose uplink is
  below its load, a cursor only makes all children late, so shedding stays. A child that lags already pulls from the log in batches.
- **Cost.** On a slow uplink the author's own stream shows a burst's later posts later, since they get their positions when they can leave.
