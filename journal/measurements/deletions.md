# What the design review's deletions saved

## Problem

A review of `d823aec` listed deletions and moves, and estimated that they would bring the protocol from 28,300 lines to 25,000. After
the control loops had been replaced it had 31,891, and most of the list was still open. Each row was either done or examined.

## Done

| Change | Why it is better |
| --- | --- |
| One `FrameTypes` table and one switch in `FrameCodec`, in place of four decoders and 27 scattered constants | A clash of two type numbers is visible in one file. |
| One `Counter` enum, held with the ports | Three callers no longer merge two maps. |
| `PortContext` under `LocalMember` and `NodeContext` | The accessors of the ports exist once. The rest of the two classes has nothing in common. |
| `StoredValue` in place of `StateFile` | Contacts and the NAT type get its retry after a failed sync. |
| `PaperPolicy` and `TreeMode` in the testbed | A device ships one tree policy. |
| No defaults for fakes in `Connection`, `Transport`, `Overlay`, `Neighbor` and `Authenticator` | A decorator that omits a method no longer compiles. |
| `WireReader.decodeRepeated`; three unused decoders deleted | |

Together they removed 246 lines from the protocol, against the review's estimate of about 900 for these rows. No packet or stored byte changed.

Unused members were found in the bytecode, by listing those that no other product code references. Beside public API and record
accessors there were only four, so dead code was not the cause of the size.

## Not done

| Row | Reason |
| --- | --- |
| Generated classes in place of the frame records (estimate: 1,100 lines) | My first assumption, like the review's, was that the records only mirror their messages. Five of the 43 do, with about 130 lines. The others bound sizes and convert ids and packed lists, so that no handler sees an invalid field; that code would move into the handlers. One `oneof` would also load every frame's class at a start. |
| A table from class to type number, in place of `getType` (about 250 lines) | It would load all frame classes before the first packet. Not measured. |
| Compatibility with 0.1.0; `DeviceStreamIndex` | Released stores have these formats. |
| `LastWriterWinsMap`, the builder's hooks, the relaying of digests | Released documents describe them. |
| `SharedLog` | It needs several of the store's internal classes, which would have to become public. R8 removes it from an app. |
| `Authority.fromSeed` | The node's own tests and the released fixtures derive their keys with it. |
| One `Reachability` enum | The public one must stay in `membership`, on which `discovery` must not depend. |
| One `addJitter` | The spreads differ on purpose: up to twice the delay for refused joiners, and 1.5 times for a push timeout. They now have two names. |
| The hand-written `equals` and `hashCode` | The library's artifacts are not rewritten, and a member id's hash code is on the wire. |

The protocol therefore stays far above 25,000 lines. The estimate had counted 1,100 lines from shorter control loops, which came out longer, and
nothing for the fixes of wrong answers since then.

## Duplicates

A detector reported 617 pairs of six or more lines, 587 of them alike only in shape. I read the identical ones and those among the
200 longest that have control flow. Nearly all are option declarations, constructors and overrides. The real copies were the
decoding of repeated fields, the channel draw of two experiments, and the fixtures of four store tests and two browser tests; each now
exists once. The fakes that two modules' tests repeat stay, because the modules share no test jar.

## The manual

It went from 23,400 to about 16,000 words. Option tables repeated `--help`, field tables `openapi.json`, and the report's keys its own glossary;
those were the easy third. The parameters of workloads and scripts moved into their source files. The design pages lost detail that
their classes' comments have, and kept invariants, reasons, limits and formats.
