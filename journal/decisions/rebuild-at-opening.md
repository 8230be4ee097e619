# Rebuilding an index when its log opens

A log without a usable checkpoint was replayed by whichever thread opened it: at a start that blocked the whole node, and for an
archive it blocked the protocol thread. Now, with a million messages on real processes, the node restarts in 1.1 s,
saves in another channel take at most 0.03 s, and the rebuild ends at 3.2 s (one run).

| Option | Verdict |
| --- | --- |
| Open the log partly indexed, and let it grow | It looks like an old disk to cursors, floors and the own feed. Rejected again. |
| Make `openLog` throw during a rebuild | One forgetful caller then gives a wrong answer: `openArchive` ignores failures, and a post would lack a dependency. |
| **`prepareLog(channel, task)`, with an `openLog` that still blocks** | Chosen. A forgetful caller only stalls. |

A channel has no session until its log is open. Restored roles, requests for archives, recruitments, pruning and the app's calls wait
in `prepareLog`. Readers get the failure that they already know from damage at run time, and are woken in the same way. An opening counts as
a rebuild from its first intermediate checkpoint, where the opening thread hands it to a disk thread.

Two things still wait, both for promise 3. The device stream needs every followed channel. A new post names the device's last post in
each other channel, so it waits if the device has posted in the rebuilt one. Storing that frontier whenever a channel is idle would end
this, but adds a second file to the sync of most posts.

## Wrong guesses

- I first reported a rebuild as a store failure. The random histories, whose memtables are tiny, failed on half their seeds: a long tail
  after a crash takes the same path. It is now a notice in the status, and those histories test the path all the time.
- Review found that a role whose log failed to open was never tried again, and that an unsaved post with a damaged record kept its
  channel from opening at all. The second fault was older, and had stopped the node.
- The device stream could read a rebuilt private channel just before its aliases were known. They are now known from the start.
