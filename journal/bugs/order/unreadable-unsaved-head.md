# A post overtook an unsaved one whose log was unreadable

Found by random history 5000000501006, and traced by a model.

An author posted in one channel, lost power 0.3 s later, restarted, and posted in another channel during a read error. That post named no
predecessor, and a device stream delivered it first.

**Cause.** The first posts were in the log, so their channel's frontier came from its head, which was unreadable. The stored order stands in for
such a head, but only the next maintenance or a save would have written it.

**Fix.** The last post in the outbox also stands in for an unreadable head, as it does for a log that fails to open.

**Cost.** None without a read error.

**Test.** `UnreadableUnsavedHeadTest`.
