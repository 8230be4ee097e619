# The protocol module is above its size limit

The goal was a module smaller than the 43,530 lines of 4dfb187f, apart from the packages of the new features. **It is missed by 7,327 lines.**
Just after 3b56e89f, the module's main sources have 55,177 physical lines, of which `attachment`, `budget` and `names` have 4,320.

| Package | 4dfb187f | Now | Change |
| --- | --- | --- | --- |
| `membership` | 5,907 | 7,536 | +1,629 |
| `channel` | 1,574 | 2,983 | +1,409 |
| `replication` | 7,073 | 8,372 | +1,299 |
| `reconciliation`, with `transfer`, which was split from it | 9,108 | 9,746 | +638 |
| `retention` | 3,991 | 4,492 | +501 |
| `signaling` | 3,074 | 3,417 | +343 |
| `messaging` | 1,576 | 1,919 | +343 |
| `message` | 1,182 | 1,565 | +383 |
| All others | 10,045 | 10,827 | +782 |
| Total | 43,530 | 50,857 | +7,327 |

Of these lines, 35,228 are code, 6,249 comments, 5,781 blank and 3,599 imports.

## The search

The guess was that many quick fixes had left dead and duplicated code. It was wrong.

| Method | Found in the protocol module |
| --- | --- |
| References in javac's attributed trees, over the product, tests, scripts and examples; overrides count as one method | 2 unused methods, 2 unused parameters, and 6 overloads that only tests call. No unused class, field, constant or counter. |
| Fields of the protobuf schemas that nothing reads | None |
| Runs of five or more equal lines | Constructor calls of records, accessors and delegation, but no shared logic |
| Equal statements and expressions, with the variables renamed | One idiom in 14 classes, and a few pairs of two or three lines |

The search does not find branches that no input reaches.

## The changes

| Change | Lines of main sources: protocol; all modules |
| --- | --- |
| df9696a3: Unused code, and the API constructors that only programs for earlier releases call | -44; -241 |
| 560f3c4b: `BoundedCollections`, `LoggedValues` and two lookups, each written once | +12; -22 |
| fc7b8cb6: `ContactProber` and `RootRoles`, split from `PartitionRepair` | +118; +118 |
| f09fb57d: Renames, and the formatter's changes to all four commits | -29; -38 |

Together they made the protocol module 57 lines longer, because each new file has its imports and constructor, and the product 183 lines shorter.
They changed no simulated result: the workload `faults` with 100 devices gave an identical `report.json` on 0d932baf and f09fb57d, and the extended random-fault
seeds 124160 to 124179 passed on both.

## Not done

- The three largest classes, `FloorNegotiator`, `StreamMerger` and `Publisher`, have 800 to 960 lines. The methods of each share most of its state, so a split would only add callbacks.
- `Ticket` and `SocketSettings` each keep a short constructor that only tests call. Only tests read `FrameTypes.CONTROL_LIMIT` and `ChannelStatus.messageCount`.
- Meeting the limit takes the removal or merging of mechanisms. One table for the five kinds of evidence was estimated at 600 lines, and needs a migration of stored state.

## The fast test profile

With 22 classes that had become slow, `mvn -Dquick -Pfast test` took 337 s and 608 s of CPU time, on two cores of a Xeon with a load of 45 to 80. Without them, a clean build and its 1,940 tests
took 147 s and 274 s of CPU time, at a load of 30. Each figure is one run. It was not timed on four cores.
