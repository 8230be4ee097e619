# After a long outage, the cycle through the contacts took over a minute

Found by a tester, a model, on c5910364. A phone with 47 dead contacts linked 66 s after its uplink returned.

**Cause.** After 30 s without a link, only four dials of 6 to 7 s were open at a time, in the order of the last dial.

**Fix.** A third of the contacts may be dialed at once, so a cycle of 128 takes under 25 s. The contact that replied last is dialed without gaps.

**Cost.** An offline phone that knows 128 contacts starts about five dials a second, in place of 0.6.

**Test.** `ContactSearchTest.phoneWithManyDeadContactsEntersAfterAnOutage`.
