# The stalls of peers lowered the uplink's estimate for a minute

Found by a model while fixing [the same fault for own stalls](stall-lowers-uplink-capacity.md).

**Cause.** A stalled peer reads a packet late, and reports that time as its arrival. If most peers do, the sender sees a queue in its own uplink.

**Fix, in part.** For 2 s after a stall of 50 ms, an acknowledgement that has no queue to report carries 16,383 in that field. 0.2.0 reads this as an upper bound without effect.
A capacity that was measured while most peers said so expires after 3 s instead of 60. A first version looked only at the saturated samples, and failed the test: the peers' reports came after them.

**Open.** A peer notices a stall only through a late timer of its transport. One that only receives packets which it acknowledges at once has none. A permanent timer would cost phones wake-ups, and the JDK gives no kernel timestamps.

**Cost.** Two bytes in each acknowledgement of a stalled process.

**Tests.** `StalledUplinkTest.capacityExpiresAfterStallsThatThePeersReport`; `capacityExpiresAfterStallsOfThePeersAlone` stays an expected failure.
