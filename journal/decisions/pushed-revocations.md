# New revocations are pushed in batches

**The problem.** Each revocation published a descriptor, and each descriptor started a comparison that cost several KB. During 5,000 revocations (360 KB) an online phone transferred 18 MB and wrote 20 MB.

**The decision.** A member pushes new revocations on its links: the first after a pause at once, and later ones every 0.5 s. The new summary follows the batch, so it
starts no comparison. While pushes arrive, an established link compares at most every 20 s. A phone forwards none to laptops, which compare with it if it is ahead.
Tickets have the new summary at once, so a new link still carries no data before the sets are equal.

**Result.** Real processes, one run: 1.0 MB transferred (limit 2.3) and 0.6 MB written. In `IdleCostTest`, 2,000 revocations among seven members cost 15.6 MB before.

**Cost.** In a series, a revocation takes up to 0.5 s for each hop. One that only a phone can carry to a laptop takes up to 20 s while other revocations keep arriving there.
