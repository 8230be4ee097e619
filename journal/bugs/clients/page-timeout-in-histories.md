# Three false alarms of the random histories

Traced by a model.

**Seed 5000000300102 on 1deb9b9e: a page call took over 20 s.** A cache on a link of 0.1 Mbit/s read a page of 102 KB while it fetched a backlog.
The call ended after 26.7 s. A page waits while its bytes arrive, so the model's timeout was wrong. While a running device has a slow link, `PageCheck`
now adds the time that all posts need on it. Otherwise the timeout stays 20 s.

**Seed 5000000500176: sequence 4 followed sequence 2.** The reader already had sequence 3, from the author's lost store of release 0.1.0.
The author had forked at 1, and then continued the longer branch. `SequenceJumpCheck` now compares with the highest delivered number.

**Seed 5000000501081: a node did not start on a read-only file system.** The power had failed 0.148 s after its first start, and its store had
no `lock` yet. Nothing had been confirmed. The step now keeps the disk of such a store writable.
