# Directories are sharded among the root's neighbors

## The problem

A directory held 131,072 channels, which about 9,700 devices with 30 channels each fill. A full directory is inconclusive, so at 20,000 devices
no sole follower would be `caughtUp`. Memory is not the only limit. By calculation, 270,000 channels send the root 0.9 MB/s of refreshes, and every
route that it hands out has the root as a broker.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Why not |
| --- | --- |
| A larger table | 810,000 channels take 200 MB of a 512 MB heap, and the refreshes exceed a laptop's uplink. |
| The root forwards ranges of ids to neighbors | It then receives and sends every search twice, which is worse than no shards. |
| An election for each shard | With 8 shards, 16 beacons of 33 bytes in each heartbeat and 16 certificates on each new link: 4 KB/s for an active phone. |
| **Delegates in the root's certificate, and a distance vector** | One byte for each shard in a laptop's beacon, and 8 in the certificate. Nothing below 65,536 channels. |

## The decision

- A delegate is named by its incarnation. With its member id, a restarted delegate could find itself in the old certificate and answer conclusively from an empty table.
- Delegates are the root's neighbors, so its failure detector watches them, and the distance to the root plus one bounds each route. That needs no rule against counting to infinity,
  and gives a route before any distance has spread.
- The count is a power of two. With any count, each change of the root's neighbors could move all ranges.
- A search names its shard and the count, and a member with another count drops it. An owner is conclusive 3 s after it got its shard, as a new root is.
- Members remember the count for two minutes, so that the next root does not find it by repeated splits, each of which repeats all registrations.

## Costs

A search is split into one frame for each shard, and a returning phone's routes share fewer hops. The root sees only its own shard, so ids that a faulty
member concentrates in another one fill that shard. It is then inconclusive, as before.

**Tests.** `ShardedDirectoryTest`. With splits disabled, its first follower stays unsettled.
