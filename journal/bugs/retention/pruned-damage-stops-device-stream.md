# A damaged message that peers had pruned stopped the device stream

Found by the operator tester, a model: `operator/pruned_damage_stops_device_stream`. Each read failed with 503 at an intact message.

**Cause.** One read of consecutive offsets ended at the lost message. An intact one with a higher offset, which the merge had delivered first, then counted as damaged.

**Fix.** The read continues after a gap, at no cost.

**Test.** `PrunedGapTest#deliversMessageThatPrecedesLostOneOfLowerOffsetInDeviceStream`.
