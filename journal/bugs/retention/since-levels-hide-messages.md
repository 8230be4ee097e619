# Peers with a later since hid a holder

A tester, a model, found it, with `scripts/bugs/retention/since_levels_hide_messages.py`. The phone never got
messages above its own `since`, and was `current`.

**Cause.** A `since` follower left the upper holder scope once it was current.

**Fix and cost.** It stays while no peer starts earlier and some peer has a later `since`, which costs the links of that scope.
The first attempt kept it whenever no peer started earlier. `HolderSearchTest` then failed: such members told a full follower that
the scope was searched. A search is now incomplete while a current member of the scope starts later.

**Test.** `ArchiveSearchTest.findsHolderAlthoughAllPeersStartLater`.
