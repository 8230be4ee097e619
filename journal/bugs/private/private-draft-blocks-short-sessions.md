# One private draft blocks the open posts of short-lived processes

- **Found by:** Two testers of [the private draft barrier](short-connection-splits-posts.md), both models. That fix caused it.
- **How it showed:** After one private draft, a device that was online for 5 s in each process published no open post in 12 starts.
- **Cause:** The barrier's 40 s of online time restarted with each process, and the roster check needs 8 s in one connection.
- **Fix:** The device state keeps the count.
- **Cost:** One unsynced state write a second while a private channel has drafts that do not advance. Such a device still waits 40 s online once; before the barrier it did not wait.
- **Test:** `PrivateDraftBarrierTest.repeatedShortProcessesSaveAnOpenPostAfterTheBarrierTimeout`, `access/private_draft_blocks_short_sessions` and `access/private_draft_blocks_short_processes`.
