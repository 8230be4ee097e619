# Only some members of an island dialed contacts

Found by a tester, a model, on c5910364. A phone on a site without an uplink got a cellular route, and the site stayed apart for over 70 s.

**Cause.** Only the two roots and some of their neighbors dialed contacts while they had links. A link to any public member excluded a neighbor.

**Fix.** `ContactSearch`. Each root's beacon lists the contacts that do not reply to it, and every member dials those that it knows. A member also
keeps dialing its own configured contacts that are new or silent, which covers a name that only it can resolve. The beacon's new field is
optional, and an earlier build ignores it.

I rejected one flag for "no contact replies". It is false on a site with two public members, and true for ever where the root is the only
live contact. Unconditional probes by all members would cost the contacts of 20,000 devices 1,000 handshakes a second (calculated).
A reported contact that does reply is dialed with a backoff of up to ten minutes, so a faulty root cannot cause that load for long.

**Cost.** While a configured contact is down, each member dials it every 10 to 16 s, which wakes a phone's radio. Its return brings one dial from each
member. A beacon grows by 7 bytes for each silent IPv4 contact.

**Limit.** While some contact replies to the roots, a silent contact that is only learned is dialed by the roots and their backups alone.

**Tests.** `ContactSearchTest.islandMergesThroughAnyMemberThatGetsARoute` and `islandMergesThroughAContactThatIsOnlyLearned`.
