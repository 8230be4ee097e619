# Roots with since hid an archive

A tester, a model, found it, with `scripts/bugs/retention/since_root_hides_archive.py`. A full follower never
got the saved messages, and was `current`.

**Cause.** Only the roots of the channel visited its archives, and they fetched nothing.

**Fix and cost.** A directory also returns a channel's archives for searches of its holder scopes, so each scope visits them too.
Registering three ids for each archive, as first designed, triples the frames and the directory.

**Test.** `ArchiveSearchTest.findsArchiveAlthoughTheRootsFollowWithSince`.
