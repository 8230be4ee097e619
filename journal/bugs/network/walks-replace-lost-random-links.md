# Walks replaced lost links although the passive view had entries

Found by CI: in `ExperimentTest`, shuffles gave less than a third of the repairs for seeds 1 and 3.

**Cause.** A member replaced each lost random link with a new FORWARDJOIN. Those links were half or more of all repairs, so the share of shuffles stayed near the limit, and the random draws decided the test.

| Build | Share of shuffles for seeds 1 to 4, one run each |
| --- | --- |
| 1deb9b9e | 34, 37, 36, 37% |
| Before the fix | 30, 37, 26, 36% |
| The same, without the comparison of contacts, the longer redial interval and the short first dial | 31, 43, 32, 38% |
| With the fix | 89, 88, 85, 88% |

**Wrong guesses.** The old `SILENT_INTERVAL_MICROS`, the old rule for `PENDING`, and reporting no learned contacts each left seed 1's counts unchanged. No single part of the suspected commits was shown to lower the share.

**Fix.** Once a member has had its random links, it replaces a lost one with a shuffled entry that is three hops away, like a walk's last member. It walks only if it has none. A joiner walks as before.

**Cost.** The survivors opened 2 to 10% more links. An entry may be two minutes old, so its member may have left. In `churn30` the number of links [does not change](../../decisions/relay-uplinks.md#shuffled-entries-in-place-of-walks).

**Tests.** `ExperimentTest.shufflesGiveAThirdOfEachSeedsRepairs` and `membersRepairFromShuffledEntriesWithEveryContactDown`, unchanged.
