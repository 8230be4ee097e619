# Idle channels: state and next steps

Built: [covered channels](../decisions/covered-channels.md), [small channels](../decisions/small-channels.md), [aligned heartbeats](../decisions/aligned-heartbeats.md),
[pushed revocations](../decisions/pushed-revocations.md), [shared saved lengths](../decisions/shared-saved-lengths.md), [sharded directories](../decisions/sharded-directories.md),
[display names](../decisions/display-names.md), [the rejection of replayed roots](../bugs/network/beacon-replay.md) and [finer comparisons of statements](../bugs/private/roster-change-floods-links.md).
The current figures are in [the performance page](../../docs/performance.md#many-small-channels). A phone's bytes there are IP bytes for each online second from t = 0, counted with a
diagnostic patch of the simulator (not kept in this repository).

## Next, by size

1. **The cold start of 60,000 devices** takes about 100 s. Meanwhile a laptop makes 3.2 transit offers a second for 0.4 links, so routes have about 8 hops, against 1 at 3,000 devices.
   The cause is not traced. The run preceded the root monitor. It costs 6 CPU hours; 3,000 devices cost 14 CPU minutes and do not show it. `direct-channels` with 20,000 devices was not run.
2. **Returns at 5,000 devices: excess p99 2.6 s.** My guess was the length of the directories' routes. [A patch](idle-channels-shortcuts.patch) lets each member that forwards a reply shorten them.
   It halves the transit handshakes in its test (40 to 22), but at 5,000 devices only lowers a phone's from 0.09 to 0.07 a second. The p99 stayed (2.61 and 2.62 s; one run each, with other
   commits between them), so it is not applied. It may matter for item 1. Next, trace d1693 of seed 7004, which is slow in both runs; half of the slowest are symmetric.
3. **A phone sends 2.2 KB/s there.** Frames are 1.2 KB/s, of which 0.4 is the first upload of histories, which the workload cannot preload. It sends 15.5 packets a second and receives 8.3;
   the difference is not attributed, and may be punches. It receives 0.5 KB/s of heartbeats and 0.2 of contact lists.
4. **One digest for each link: not built.** A phone's routes to laptops were dropped instead, which lowered a simulated reconnect's frames from 87 and 90 KB to 77. Left: statuses 20 KB, beacons 18,
   heads 14, routes 6, greetings, views and tickets 16. A status that omits unchanged hashes would save 4 KB, and no reply to crossing openings with equal hashes 5 (calculated).
   A digest alone does not replace the statuses, which have each end's state.
5. **Small channels make busy ones dearer.** A post repeats its author's 34 dependencies, and each of a phone's links brings the busy channels' announcements.
6. **An all-hands channel's digest** is unchanged. A requester that splits its small differing parts into single heads would lower 1.2 MB to about 0.85 (calculated).
7. **Roster changes** write more once the grants fill their quota. Record a removal in the roster file by its fingerprint. Measure a roster whose members have all followed.
8. Random histories and random fault runs give a device at most a few channels and no name, so they reach neither shards nor the rules for members with more than 8 or 32.
