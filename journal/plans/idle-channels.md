# Idle channels: state and next steps

Built: [covered channels](../decisions/covered-channels.md), [small channels](../decisions/small-channels.md), [aligned heartbeats](../decisions/aligned-heartbeats.md),
[pushed revocations](../decisions/pushed-revocations.md), [shared saved lengths](../decisions/shared-saved-lengths.md), appended roster changes, and the two `direct-channels` workloads.

## Figures

Each is one run on a shared machine. A phone's bytes are IP bytes for each online second from t = 0, counted with `shared/research/patches/channels/1-traffic-attribution.patch`.
The runs of 300 devices used `shared/tools/generate_direct_channels.py --seed 42 --duration-s 240`; the large one the project's generator, seed 4242, 120 s, on an earlier build.

| Measure | Before | Now | Target |
| --- | --- | --- | --- |
| 300 devices, simulated: a phone's KB/s in / out; excess p99 | 241 / 143 | 0.93 / 1.38; 1.1 s | 1.5; 2 s |
| 5,000 devices, simulated | | **1.62 / 1.90; 3.0 s** | The same |
| 300 devices with the busy channels, against no direct or job channels: excess p50, p90, worst of 38 | | 1.10, **1.38**, 1.63 against 0.98, 1.07, 3.97 | Within 15% |
| 50 idle open channels, KB a minute | 28 to 59 | 7.8 | 22 |
| Their reconnect, KB | 128 | **103** | 75 |
| Radio wake-ups a minute, five links | 26, 38 | 16 | 20 |
| `idle_direct_rooms`, KB a minute | 490 to 789 | 8 | 92 |
| `many_direct_rooms`, KB a post | 35.7, 44.5 | 4.5 | 20 |
| `many_revocations`, MB | 18 | 1.0 | 2.3 |
| `many_channels_slow_downlink`, s | 54 to 66 | 15 | 60 |

No simulation of these workloads had a violation, nor had two with faults: a third of the laptops vanishing, and a partition, pauses, kills and unfollows among 150 devices.

## Next, by size

1. **Returns in a large fleet.** A directory's route goes through its root, so each laptop of a small channel costs a phone several transit handshakes. At 5,000 devices those are half
   of its handshakes, and probably the slow returns. Store each channel's last laptops, or let the directory's reply name a public member that can broker them.
   The first upload of histories, 0.38 KB/s, is the workload's: it cannot preload replicas. Contact lists are 0.2 KB/s, and could omit channels above 8.
2. **One digest for each link: not built.** In a simulated reconnect of 84 KB of frames, statuses are 18 KB, routes 17, heads 14 and beacons 19. All but the beacons open the same
   channel on three links. Cheap parts: a phone's `laptopPeerCount` and `acceptsBatches` each resend a frame for every channel and link (11 KB).
3. **Display names: not built**, so `named_authors_exhaust_heap` was not run and should still fail. Its seeder needs 4dfb187f's jar. By reading, a name statement takes 430 bytes in `StateMap`
   and 720 in `StatementSet`. Decoding on demand would leave about 740, or 300 MB for that case. A real fix keeps one certificate for each device on disk, outside the statement sets.
4. **Directories are not sharded.** They are full at about 9,700 such devices, and then answer "inconclusive". A scope for each shard would add a beacon to every heartbeat;
   a root that delegates ranges of channel ids to neighbors would not. The 60,000-device simulation was not run: 5,000 devices took 10 minutes on three threads.
5. **Small channels make busy ones dearer.** A post repeats its author's 34 dependencies, so pushes grow from 13.8 to 20.1 KB/s. Comparisons of statements grow from 0.5 to 3.4 KB/s,
   partly because a statement of saved lengths lists all of its author's feeds. At 300 devices each of a phone's 15 links also shares the busy channels, and brings their announcements.
6. **Replayed beacons** (`BeaconReplayTest`'s expected failure) are open. A sketch: a member whose searches get no reply floods a nonce, and the root must sign it into a new certificate
   within 8 s or expire. The difficulty is a faulty member that keeps all others busy with recorded nonces.
7. **An all-hands channel's digest** is unchanged.
8. **Roster changes** append to their file (`RosterFilesTest`). The 250th change was not measured on real processes, and its transfer still lists up to 48 statements.
9. Random histories and random fault runs give a device at most a few channels, so they do not reach the rules for members with more than 8 or 32.
