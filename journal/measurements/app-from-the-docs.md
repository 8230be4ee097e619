# An app from the docs

**Question.** Can a developer build an app from the README and `docs/` alone?

**Method.** A model played that developer, and read no source, test or journal entry. In a Maven project of its own, it enrolled devices, ran
four and then five nodes in one JVM on loopback, followed a channel with `withMaxBytes(8 MiB)` on a phone, sent a 3 MB attachment, read two
history pages, and resumed from a stored cursor in a new process. Where the docs gave no name, it listed the jars and used `javap -public`.

**Result.** Not at first: the snippets did not compile without the jars' listing. With the imports, every step worked. The downloaded copies
were identical, progress ended at the total, and the resumed reader got exactly the three new messages.

| Stumble | Change to the docs |
| --- | --- |
| No page had an import. `MemberId`, `FetchPriority`, `Attachments`, `ProgressListener` and the enum of `PUBLIC` are outside `io.balticrelay.node`. | The library's page lists the imports. |
| `Enrollment` was only named. | Operations has its three calls. |
| With three laptops and a limited phone, a laptop's post was not saved in 10 s, nor its attachment in 8 s. The docs asked for four devices, three without a limit. With a fourth laptop both were saved. | The three are besides the author. |
| The accessors of a payload, a page and a read's failure were missing. | Named. |
| `PRUNED` was explained only by retention, but the storage limit caused it. | Both causes are named. |
| After a burst of 24 MB, `storedBytes` was 12.9 MB with `handingOver` false, and 7.9 MB 3 s later. | Budgets mentions the delay. |
| A post or a subscription fails in a channel that is not followed. | Stated. |
| SLF4J warned that it has no provider. | The app supplies one. |
| Plain `mvn install` includes the tests, which need a browser. | `-DskipTests`, as in the examples. |

**Left in the product.**

- After an eviction, the error says "retention has removed messages", although the channel has no retention policy.
- A contact needs `MembershipConfig.Reachability`, which is nested in a class of the protocol module.
- `Enrollment` is listed as stable, but `Authority`, which `approveRequest` takes, is not.

**A wrong guess.** The first burst was padded with spaces. Its 24 MB took 3 MB on disk and evicted nothing; the second had random bytes.

Not tried: the HTTP API, private channels, Android, and the generated API reference.
