# Dependency evidence was lost, and served offsets were not recorded

- **Found by** the order tester, a model, in the review of [the first fix](inherited-dependency-caught-up.md). The scripts are in `scripts/bugs/order`.

| Script | Cause | Fix |
| --- | --- | --- |
| `saved_length_erases_evidence`, a regression | A saved length without a timestamp replaced a dependency, and any `since` then excluded it. | The later timestamp is kept. |
| `restart_drops_dependency_evidence` | For up to 15 s a dependency was only in memory. | It is stored at once in a channel without peers, and otherwise within a second. |
| `lowered_since_caught_up` | Excluded dependencies were discarded. | A lower `since` repeats the scan. |
| `released_header_caught_up` | The scan read only the last header, which earlier releases leave incomplete. | It reads back, up to 4,096 messages of each channel. |
| `unrecorded_after_id_skips` | Only a channel's stream recorded what it served. | History pages and accepted resumes do too. |
| `failing_archive_caught_up` | The cached heads ended with the open channel. | Those of the last 128 closed channels stay in memory. |

- **A regression.** A history read that outlasted `close` still wrote those files, which failed `CallbackTest` once. `close` now ends the writes.
- **Cost.** Those reads delay `current` after a new follow. A history page opens the file of served offsets once for each message.
- **Not covered.** Older headers beyond that limit, and offsets that only the device stream has served. An archive that
  this process has never opened has no cached heads.
- **Test.** `DependencyEvidenceTest`, `ResumeAfterIdTest`, `UnreadableHolderTest`.
- **Later.** [The limits of `since` and of the scan were removed](../../decisions/dependency-evidence-without-limits.md).
