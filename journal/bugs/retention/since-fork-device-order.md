# Since fork device order

- **Found by** a tester, a model: `scripts/bugs/order/since_fork_device_order.py`. A reader with `since` got a restored
  author's post before its predecessor on a fork in another channel.
- **Cause.** A missing dependency counted as excluded if its sequence number was at most a floor's. A fork reuses those numbers.
- **Fix.** Headers carry the timestamps of their dependencies. A floor's timestamp bounds all messages below it, so a later dependency is on
  another branch (`Dependency.isBesideFloors`), and is awaited unless `since` excludes it. Below a pruned floor it is awaited only until its
  channel is current, because no peer announces a branch that is wholly pruned.
- **Cost.** About 7 bytes for each dependency. A header has no timestamp of a private post in another channel, which would reveal more
  than that the author has posted in some private channel; such a dependency keeps the old rule.
- **Test.** `FloorOrderTest#holdsMessageForForkWithSequenceNumberBelowFloor`.
