# A bad sector before a damaged message stopped the channel

Found by a tester, a model: `scripts/bugs/storage/bad_sector_before_damage_stops_channel.py`.

Every read, post and later opening failed. [My fix for read errors](read-error-hides-intact-log.md) had caused it.

**Cause.** Marking the damage read the unreadable predecessor's hash, and threw, also in each recovery.

**Fix, cost and test:** see [the omitted head](read-error-endless-refetch.md).
