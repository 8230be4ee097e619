# The download side of mass returns, and overload

The designs are [the download budget](../decisions/download-budget.md), [the load delay](../decisions/load-delay.md) and [the slow author](../decisions/slow-author.md).
The current figures are in docs/performance.md. `downloads-probe.patch` adds each device's pipelines to the probe of `analyze_returns.py`. It uses reflection,
so it is not in the product. One `morning` with 600 devices takes ten CPU minutes.

## Next steps, by size

1. **Symmetric phones and those without UDP** have nearly all violations of `morning`. Other weights at their sources [gained nothing](../decisions/slowest-returns.md); they need more direct sources.
   Two runs of the same code differ by up to 12 s in the p90, so compare ten seeds or more.
2. **`mass-return`** (p99 50 s against 35) was not traced again.
3. **Phones below 5 Mbit/s** idle for 12 to 25 s of 250 under the budget, and behind a policer drop two packets in five. Both appear only with returning devices as
   sources, whose ranges have 128 KiB. Starting a long path with three sources in place of 16 changed the goodput by -3 to +3 points with laptops as sources, and was dropped.
4. **The renewal of evidence** for moved heads still costs the weakest phones of `field` 3 to 8 s.
5. **A source that times out twice** on one link stays stalled while other peers have offers.
6. **A long path** is limited by the reorder buffer of 8 MB and the budget's 6 MB to 80 Mbit/s on a satellite link. Behind a saturated uplink, [the start takes too long](../bugs/network/saturated-uplink-slow-start.md).
7. **A site fetches through one member**, and so through one member's sources. Its members could divide the feeds.
8. **`steady`'s median** has 0.5 s of ramp-up, headers and the last request. It was not worked on.
9. **Under load**, a member that trails by over 5 s cannot be `caughtUp`, while the checker counts it as complete up to 10 s. The load delay's parts were not measured alone.
10. **An author with thousands of small posts from offline** uploads 1.75 times its payload at 1 Mbit/s.
11. **Previews** are not repeated when they are merely stale, and bulk requests do not wait for them.

## Not run

`burst` and `slow-uplink` at full size on eight cores after the load delay; alternating runs of any comparison; the TCP download beside a catch-up on
shaped links after the budget's change.
