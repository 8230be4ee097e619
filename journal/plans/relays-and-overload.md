# Relays, contacts and overload: state and next steps

The decisions are [the NAT budget](../decisions/measured-nat-budget.md), [silent contacts and long paths](../decisions/silent-contacts-and-long-paths.md)
and [post admission](../decisions/post-admission.md). The full-size figures are in docs/performance.md, "Mass returns and scarce relays".
`scarce-relays` meets its p99. `morning` and its variants miss their targets, and still have violations.

`relays-and-overload.patch` adds three programs that use only the simulator's API. `Probe` writes each device's links and rates every 2 s,
and the returns by overhead. `G` shares one relay between a phone without UDP and two symmetric ones. `U` runs a return beside a foreign upload.

## Next steps, by expected gain

1. **Symmetric NATs under 512 mappings** are most of `morning`'s slowest tenth. They afford one to three punches in 31 s, and a cone laptop
   affords two. At the peak the fast laptops reject, so a phone spends its mappings on slow phones and then waits 31 s.
   - Let a rejection carry the time at which mappings are free, and let the phone keep one stage for that source. Today it backs off for 15 to 30 s.
   - Punch any cone laptop with a free budget and uplink, also of another channel, and tunnel through it. Links between cones cost no mappings.
   - Probe in rounds of 224 while the cone's budget is short. By calculation that gives 30% more punches.
2. **Phones without UDP** are the slowest return of almost every run. In `G` such a phone gets 13% of a relay, and each symmetric one 43%. Weights at the
   relay, for each host or for TCP, change nothing. Its round trip is 500 ms where the relay's queue is 100 ms, so the limit is probably TCP's reaction to
   the drops at the relay's modem. Count those drops first.
3. **The small channel misses its 60 s** on phones that lack sources, while the large one is exempt: 7 of 9 violations of `morning`, seed 32.
4. **Satellite sites.** Every member opens ten links and serves others through the shared 3 Mbit/s, which doubles the round trip. Only one should.
   Members of a site also share one NAT, and each has its own budget.
5. **Overload.** With admission, a third of the messages are still fetched, and live p99 is 11 to 14 s. Trace `push_overflows` in
   `measure_post_rate.py --rate 3000 --channels 50`. Shedding children and `root_changes` do not yet exclude the own stalls.
6. **A saturated 1 Mbit/s uplink.** In `U`, 37 MB over 20 Mbit/s (floor 16 s) take 18 to 19 s with a queue of 100 ms, 25 to 27 s with 1 s, and 43 to
   62 s with 3 s. It is not traced or fixed. My guess is the joins and slow starts, which need a dozen round trips.

## Open, and not attempted

- **A sole follower without any directory reply** is never `caughtUp` (`IsolatedFollowerTest`). In that test it cannot tell its case from a hidden
  carrier. Either accept it as a limit, or flood the query over the membership when both directories are silent.
- **The [untraced waits](../measurements/untraced-failures.md)** are still untraced. The two fault seeds of the former `OpenFaultBugsTest` pass, which proves no fix.
- A contact still also limits joins by count, and a slow device does not refuse optional links.
- The uplink class and the NAT's limit gained nothing beyond the noise in one run each. The protocol module grew by about 430 lines here; if more seeds
  confirm that result, delete the class first.
- `Overlay.getCongestionLevel` is still the worse of the two directions, for its three readers in the data plane.

## Not run

`morning` on real processes; packed `burst` and `slow-uplink`; a third seed of each workload; `field`, `hubs`, `faults` and `steady` after these changes;
each change alone; and half of the 3,000 extended fault seeds. The 1,590 that ran passed: 500 from 71000000 and 700 from 72000000 on earlier builds,
and 130 each from 73000000, 74000000 and 75000000 on `ccf4fd50`. `check_nat.py` and `dead_contact_data` pass on `ccf4fd50`.
