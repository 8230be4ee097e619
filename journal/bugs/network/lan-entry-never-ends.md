# Syncs and contacts' replies restarted the LAN entry

- **Found by** a tester, a model: `network/repeated_sync_restarts_lan_entry` and `network/contact_replies_extend_lan_entry`. Complete sole followers were not `caughtUp` after 60 s.
- **Cause.** Each `connect`, and each reply of a contact to a member without a distant link of its own, started the 12 s anew.
- **Fix.** Only the loss of all links, or the LAN's first link beyond it, starts the entry. A neighbor's distant link counts as the member's own.
- **The same call also closed the dials under way.** With a round trip of 7 s and a sync every 3 s, a simulated phone never linked. A sync now leaves a joining node's dials alone for 16 s; `connect` does not.
- **Tests.** `SiteIslandTest`, `LongRoundTripTest.linksDespiteALoopOfShortSyncs`.
