# The check of compression counted file names

No product bug. The black-box case `archive_backlog` took every file named `*.segment` for a plain one, and failed once
[segments kept their names](hot-backup-compressed-segment.md): it counted 15 plain and no deflated segments.

The case needs an old name to vanish within 30 s. A backup that lists the files in two passes can take longer, so every rule that passes it can still lose a segment.
`scripts/bugs/storage/archive_backlog.py` has the same workload, limit and timeout, and tells a deflated segment by its size.
