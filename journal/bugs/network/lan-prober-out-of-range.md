# Only a member that was out of range probed the LAN

Found by a tester, a model, with `network/lan_prober_out_of_range`. Two groups heard each other through one phone each, and never linked.

**Cause.** Members left the comparison of roots to the one with the lowest id. That one also needed over 20 s for more than ten contacts.

**Fix.** In `LanProber`, every member probes the contacts beyond two hops until they report its roots. The lowest id's rate grows with their number.
`RepeatFilter` reports an announcement again after an absence, so the others can stop dialing a device that has left. [The design](../../decisions/contact-comparisons.md) has the costs and limits.

**Tests.** `ContactComparisonTest.groupsOnOneLanMergeThroughTheirMembersWithTheHighestIds`, `proberDialsFortyLanContactsWithinTheIsolationTimeout`, and `RepeatFilterTest`.
