# A short connection saved an open post without the private one before it

- **Found by** a tester, a model (`access/short_connection_splits_posts`), and by the real audit with `--features`, seeds 301 and 950102
  ([report A](../../measurements/final-recorded-check.md)). Device streams held a saved open post until its author returned. Nothing was lost or reordered.
- **Cause:** a private draft is encrypted only after a roster check, which takes 8 s after connecting, and about 3 s after a carrier's death.
  A later post in another channel depends on that draft, but was published and saved at once.
- **Fix:** `PrivateDraftBarrier`. A post is not sequenced while it names a private draft that has no key, or whose key has not spread.
- **The wait ends** once the private channel has sequenced nothing for 40 s online. That time accumulates over connections and [restarts](private-draft-blocks-short-sessions.md), so
  [short connections](../order/short-connections-never-save.md) still save open posts. It is counted for the private channel, so a stalled one costs
  it once. A channel whose log is not writable, or lacks own messages, delays no other.
- **Cost:** a post that follows a private one waits for that one's roster check. A device that only connects for less than 8 s saves such a
  post after 40 s online. No format changes.
- **Tests:** `PrivateDraftBarrierTest`. The script required delivery after 5 s online even of an unsaved post, which the first option below shows
  to need a leak. It now requires delivery of the post once it is `saved`, and `saved` within a connection of 12 s.

## Other options

| Option | Outcome |
| --- | --- |
| A roster check after 2 s online | Tried. The script passes, and a removed member reads the post in `PrivateKeyDurabilityTest#shortConnectionToAReplacedAdministratorDisclosesNoPost`. |
| Deliver the open post first | By reasoning: it breaks the author's order. |
| Wait until the private draft is sequenced | By reasoning: posts that alternate between two private channels would form batches of one. |
| Wait until it is saved | By reasoning: a channel that no other member has followed would delay all others. |

## What remains

After the timeout, or with a failed private log, device streams hold the saved post as before. As between two open channels, an author can also
leave after a post is saved and before an encrypted predecessor has reached a peer, for example behind a large backlog.
