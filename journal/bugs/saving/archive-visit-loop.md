# An archive of a busy channel was visited without end

## Problem

`phases` on 100 one-core machines (bc3228e1) counted 47 million `digest_heads_sent`, against 2.3 million in simulation. Its 75 retired
replicas had 65,092 `archives_served`. One of them served all 33 neighbors again every second or two, for minutes, and used 95 s of CPU
time where other laptops used about 48. The simulation recruits no replica, so it has no archive.

## Cause

An archive fetches no messages, but it requested the head of each missing feed as evidence. A head with a gap of 1 attaches to the
log. `detectArchiveRecovery` took that growth for the end of a read error, and advertised the archive again. Each neighbor then compared
twice more, and kept the archive open for the next live message.

## Fix

An archive requests only the head of its longest gap, which is at least 2. `ReplicaTest.archiveOfBusyChannelIsVisitedOnceByEachNeighbor`
had 384 visits by 44 neighbors, and has 44.

My first two tests passed without the fix. A head that two members offer is evidence without a request, so the loop needs live messages
and visits that overlap.
