# Relays, contacts and overload: state and next steps

The decisions are [the order of punches](../decisions/punch-order.md), [the NAT budget](../decisions/measured-nat-budget.md),
[silent contacts and long paths](../decisions/silent-contacts-and-long-paths.md) and [post admission](../decisions/post-admission.md). The full-size figures are in
docs/performance.md, "Mass returns and scarce relays". `morning` and its variants have 4 to 24 violations, and miss their targets.
[The slowest returns](../decisions/slowest-returns.md) has where their time goes, and six faults that are traced in part and not corrected.

`relays-and-overload.patch` adds programs that use the simulator's API. `Probe` writes each device's links, relays, rates and mapping budget every 2 s, each punch frame,
and the returns by overhead; `show.py` prints one device and `sum.py` one line for each run. `G` shares one relay between a phone without UDP and symmetric ones.
`U` runs a return beside a foreign upload. `morning` costs 10 CPU minutes, and 5 with `--devices 400 --duration-s 132`, where `lost` means only unfinished.

## Next steps, by expected gain

1. **Symmetric NATs under 256 mappings** have one punch in 31 s, which succeeds about 3 times in 4, and its laptop may leave. No order of punches removes that, and the relays
   have under half of the uplink that those phones need. The sockets of a failed punch stay mapped for 31 s, so the cone could probe them again at no cost to the small NAT.
2. **Pool the fast laptops of all channels.** Punch any fast laptop, and tunnel through it to its neighbors in the channel. On seed 112 one channel has five and two have one.
3. **Punch a source that has every channel of the backlog,** and spread a relay's bursts over a TCP phone's stripes. [The relays' uplinks](../decisions/relay-uplinks.md) has the traces of both.
4. **`morning` seed 102** has a live p99 of 7 s and three `lost`, untraced. Simulated `steady` (900 devices, seed 77031) has a live p99 of 356 ms, which I did not compare with an earlier build.
   A relay's delay also makes links look congested, so members open more; see extended seed 124160 in the decision.
5. **Overload** and **a saturated uplink** are in [the plan of the download side](downloads.md).

## Open, and not attempted

- **A sole follower without any directory reply** is never `caughtUp` (`IsolatedFollowerTest`). Only a flood of the membership could tell its case from a hidden
  carrier. A flood must be rate-limited, so its silence proves nothing, and a false `caughtUp` is worse than a late one. I would make it a documented limit.
- A contact still also limits joins by count.
- The uplink class and the NAT's measured limit were candidates for deletion. The order of punches now depends on the first, and the test of the sockets on the second.
- `Overlay.getCongestionLevel` is still the worse of the two directions, for its three readers in the data plane.

## Not run

Packed `burst` and `slow-uplink`, and the full `scarce-relays`. The figures of `field`, `hubs`, `faults` and `mass-return` precede the two fixes of the slowest returns, as does the last run of `check_nat.py` that this plan records (`0a05764b`).
