# Audit of the documents

A model listed 28 statements of c5910364's documents that were weaker than the promises, and 18 contradictions. Another model
compared each with the documents of 70630950. It read the code for contradictions 8, 9, 11 and 12, and ran no test.
"Fixed" means that the documents now describe a fix; "known issue" means a row of that commit's README. No promise was weakened.

## Weaker statements

| No. | Subject | Disposition |
| --- | --- | --- |
| 1 | A damaged replica acknowledges | Logs are checked in the background. The time before a check is a known issue. |
| 2 | Replica quotas | Fixed for one member that fills them. The quotas are a stated limit of disk space. |
| 3 | A watermark above the log | Stated limit: the wait protects the author's order, and no post is `saved` meanwhile. |
| 4 | `saved` becomes `stored` after a revocation | Intended: a revoked device is no holder, and the post is saved again. |
| 5 | Outbox damage, unreadable `outbox` or `state`, 256 branches | The first and last are stated limits. **Open:** the failed start keeps an intact log unserved, and the README does not name it. |
| 6 | The audit's exemptions | Listed and counted. **Open:** `extended_history` and `addition_unknown` exceed the requirements' promise 3. |
| 7 | Late returns under overload | Known issue |
| 8 | `uplink_capacity` counts only followers | **Open:** the exemption is still wider than the promise. |
| 9 | The checker's tolerances | Stated limits of sampling |
| 10 | An unreadable disk resembles a false head | Known issue. History that retention has ended is not owed. |
| 11 | `caughtUp` covers ciphertext | Stated; `access` reports the rest. |
| 12 | Order of history that arrives later, or is of 0.1.0 | Stated limits: a delivered message cannot be withdrawn, and 0.1.0 recorded no dependencies. |
| 13 | Wrong clocks and retention | Known issue |
| 14 | A repeat of a pruned original | Stated limit: that device gets the post once. A reader from the start can query the floor. |
| 15 | Two payloads under one key | Stated limit of a lost store, now also in the Javadoc |
| 16 | The device stream's cursor; a full disk | Stated: the reader gets an error or waits. The full disk is a known issue. |
| 17 | Manual release | Stated limit: a reader cannot tell a lost holder from an absent one. |
| 18 | Isolation for 35 s; a half-done link | Known issue, in the rows on networks and on CPU time |
| 19 | Replayed beacons | Fixed where a reachable member saw the roots expire. **The rest must stay a known issue.** |
| 20 | Contacts and invites | Stated limit: a device without a connection has no broker. |
| 21 | NATs, invites and throttling | The punch budget survives restarts. The rest are stated limits of detection. |
| 22 | Transport limits without a retry hint | Stated limits; floods of packets are outside the fault model. |
| 23 | A withheld key | Known issue |
| 24 | Secrecy | Stated limits; the requirements promise no secrecy. |
| 25 | Collusion, stolen keys, floods | Stated limits of the fault model |
| 26 | Only 0.1.0 ran on 1,000 machines | Stated in the README |
| 27 | No phone was tested | Stated in the README |
| 28 | The releases do not link | Stated in the changelog |

## Contradictions

| No. | Subject | Disposition |
| --- | --- | --- |
| 1 | Unconditional promises | promises.md already links to the known issues. membership.md keeps its 30 s, which is the promise. |
| 2 | Wrong clocks | The promise stays, and the miss is a known issue. **Left:** the changelog lists it as fixed. |
| 3 | Index damage | Fixed; see journal/bugs/store/index-damage-fails-read.md. |
| 4 | Independent channels | replication.md names the wait for a post's order. **Left:** the changelog's "A failing file affects only its channel". |
| 5 | Compatibility | compatibility.md refers to the changelog's changed behaviors. |
| 6 | One faulty member | membership.md names the replay as a miss. The withheld key is a known issue. |
| 7 | Retries | The Javadoc names the lost store. **Left:** the changelog's "no retry is delivered twice". |
| 8 | Blocking calls | The Javadoc and library.md both name a first `subscribe` and `PostReceipt.id`. |
| 9 | Metering | library.md, the Javadoc, openapi.json and the help follow `RangeServer` and `RangeVerifier`. |
| 10 | Pausing | library.md and `FetchPriority` follow catch-up.md. |
| 11 | Full outbox | openapi.json has 429 while it drains, and 507 otherwise. |
| 12 | `confirmedAgeMillis` | openapi.json and the Javadoc follow http-api.md and `SyncStateMachine`. |
| 13 | Growth | **Left:** the changelog says that heap and start time do not grow with channels. |
| 14 | Rebuilding | **Left:** storage.md's first paragraph omits the records of pruned messages. |
| 15 | The approval text | operations.md says not to publish it. |
| 16 | `mvn verify` | **Left:** the README omits the browser. |
| 17 | macOS | fleet.md says that it has not been run there. |
| 18 | Headline comparison | **Left:** the README's 0.06 s is the one uncontended pair; the medians differ by 0.13 s. |
