# Entries of other LANs filled the LAN table

Found by a tester, a model, on c5910364. Two phones that had heard 70 announcements elsewhere never linked.

**Cause.** A full table evicted its newest entry, and each announcement was reported only once.

**Fix.** Entries of other LANs are evicted first, and among equals the oldest. A member without a link gets repeated announcements too.

**Cost.** Such a member restarts its LAN backoffs at each announcement. **Limit.** A member with links does not get an evicted announcement again.

**Test.** `network/lan_table_full`, in CI. It does not cover the repeated announcements.
