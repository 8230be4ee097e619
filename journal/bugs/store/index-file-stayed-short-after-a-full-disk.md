# `.index` stayed short after a full disk had recovered

Found by random history 5000000100003, as `false_mismatch`. A device lost power and restarted on a full disk, which had space again a second later.
Two minutes later one byte of its segment was damaged, and a reader at offset 15 got "beyond the last offset 13".

**Cause.** The power loss had cut `.index`, and the recovery could not write the missing headers. The next sync of the log or the next recovery
would have, but the channel was idle. So the segment had the only copy of those headers for an unlimited time. The model was right: it is unchanged.

**Fix.** `IndexFileRepairer` retries every 10 s: the delayed entries of the last segment, and the index file of each sealed segment whose write has failed, from a new scan.

**Cost.** Two reads of memory for each open log every 10 s. While the disk stays full, each affected log scans one sealed segment every 10 s.
Damage before the retry succeeds still gives `offset_mismatch`, as docs/storage.md says.

**Test.** `IndexFileRepairTest`, for the last segment and for a sealed one.
