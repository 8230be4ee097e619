# The fleet runner

## Problem

The simulator cannot show process start, QUIC, the kernel or real disks, and those are most of the headline figure. The
runner has to execute any workload file on real processes, from 20 on a laptop to 20,000 on 1,000 machines, and
measure them without changing what it measures.

## Decisions

**The client lives in the node's process and reports over a pipe.** The alternative was `node run` processes driven over
HTTP. That would put base64 and JSON on each of a return's 36,000 messages, and the shard would have to read all
payloads of all its devices. In the child, the client compares payloads in place and reports about 25 bytes for each
message, in batches of 10 ms. I did not build the HTTP variant. On a one-core machine the reporting threads took 1.5 s
of 101 s of node CPU time, and the shard 2.6% of the core.

**The shard appends raw batches to a record and checks nothing until the end.** This keeps the checker off the core that
the nodes share, and a restart needs nothing more: the shard replays the record to restore each client's offset, and
the gap before its `RESTART` entry is the outage. A batch that dies with a killed child is not lost to the check,
because the client resumes from the last offset in the record and reads those messages again.

**A client reads one message twice.** After each start it subscribes one offset early and reports that message's id
and the store's length. So every restart, also after a real power loss, tests that offsets are stable and that
everything delivered was durable.

**Time is the wall clock, read once per process.** Children stamp their own observations, so a busy shard delays
nothing that is measured. The shard's own lateness in issuing events counts against the system, and is reported: at
most 31 ms on a 32-core machine at load average 50, and 1,161 ms on a saturated one-core machine.

**Devices are assigned to shards by their estimated load over time.** See fleet-scale.md.

**A partition is an allow list.** A device's firewall passes only the port blocks of its own group. With a block list, a
machine's second address would have been a way round the partition.

## What went wrong

- My first test expected `save_ms` to count a post made offline. The checker rightly leaves those out; the test now
  counts the `saved` acknowledgements in the trace.
- Packed processes override the node's JVM options to get the second compiler. When the node's options later fixed the
  compiler count at one, packed JVMs no longer started. The run reported it as a crash, and `FleetIT` covers it.
