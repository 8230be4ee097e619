# damage_below_peers_floor_fills_disk

- **Found by** a tester, a model: `scripts/bugs/operator/damage_below_peers_floor_fills_disk.py`.
- **Effect.** One damaged byte below the peers' floor made a device append the later messages without end.
- **Cause.** They were placed as repairs on the damaged branch, where they stayed unavailable.
- **Fix.** Rule 6 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `PrunedPrefixTest#replacesLostMessageBelowFloorWithGapAndAppendsItsSuccessorsOnce`.
