# Small faults of the release, the dashboard and the metrics

Reviews had found these. The tests were written with the fixes, and were not run on the earlier code.

| Fault | Fix | Check |
| --- | --- | --- |
| The archive lacked most targets of its own links. | It has the journal, examples, scripts and sources, and is 36 MB. Rewriting the links needs a public address, which the project lacks. | `MainJobIT` |
| No jars of sources or Javadoc | Built unless `-Dquick` is set | |
| A closed pipe failed a command in a translated locale. | The expected text comes from a write to a closed pipe. | `tail` under `de_DE.UTF-8`: exit code 1 before, and 0 now. CI has no such locale. |
| Java 25 warned of `Unsafe`. | A system property, which Java 17 ignores | A node's log on Temurin 25 |
| `promtool check metrics` failed. | Each metric has `HELP`; a counter cannot be declared without it. Days became seconds. | `ApiServerTest`; promtool 2.42 exits with 0. |
| Two private channels with one label looked the same. | Such labels show the part of the id that differs. A fixed prefix could be imitated. | `DashboardPostingIT` |
| A refused name replaced the open channel. | The selection returns, unless the user has begun to write. | The same |
| Unfollow was tiny and immediate. | It is 44 pixels high, and needs a second, separate click. | The same |
| No way to old history | `before_time`, and a field in the dashboard. I first let `before` take a number, but a test showed that an offset passed by mistake would then give an empty page instead of an error. | `DashboardHistoryIT` |
| A second viewer of the demo missed the verdict. | The server stays for 3 s, not until the first fetch. | None |

The AArch64 check of docs/testing.md passed with QEMU 7.2: the node fetched 2,000 messages from three x86-64 nodes, and saved a post.
