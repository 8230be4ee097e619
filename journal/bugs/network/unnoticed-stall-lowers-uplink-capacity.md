# A stall that no timer noticed lowered the uplink's estimate for a minute (open in part)

Found by `ProcessorShortageTest`, seed 1, at fdb06b50. It continues [the first fix](stall-lowers-uplink-capacity.md). All figures are simulated.

**Cause.** A peer stamps a packet when it reads it, so its stall looks like a queue in the sender's uplink. The sender discounts that if it has stalled itself, which it
learns from late timers. Broadcasts are acknowledged with the peer's next packet and set no short timer. The traced device ran for a tenth of the time, and recorded no
stall for over 10 s. It measured 12 kB/s, and kept for 60 s the 141 kB/s that it then sent. A stall of over 3 s was also missed, since it delayed the only sample that checked.

**Fix.** `StallMeter` runs a 50 ms timer from the first sign of a queue until 1 s after the last; `UdpMonitor` had its own copy of that timer.
A capacity also expires in 3 s once the uplink has carried twice as much without a queue.

| Seeds with a capacity below 250 kB/s, 8 s after the shortage | All 21 members stall | All but one stall |
| --- | --- | --- |
| Before, on 39b34fda | 1 of 100 | 27 of 60 |
| With the timer | 0 of 100 | 25 of 60 |
| Also with the expiry at twice the rate | 0 of 100, on 1448192f | 9 of 60 |

The second column came from a mistake in my sweep, which spared one member. In `SaturatedUplinkTest`, whose uplink is full, the expiry ended none of five measurements.

**Cost.** 20 wake-ups a second while the uplink is or seems full.

**Left.** A device that does not stall, and afterwards sends less than twice its measurement, keeps it for 60 s. Kernel timestamps at the peer would remove the cause.

**Tests.** `StalledUplinkTest`: three cases failed before, and the fourth is an expected failure.
