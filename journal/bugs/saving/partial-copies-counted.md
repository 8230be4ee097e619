# Members with a part of a channel counted as its copies

- **Found by** the tester of fixes, a model: `operator/retire_with_stale_archives`, `retire_with_partial_follower`, `retire_idle_replicas` and
  `since_peer_confirms_copy`. The last holders left one at a time with other laptops online, and saved posts were lost.
  The first three scripts read `?` under `UNSAVED` as 0, so they test the automatic copying, and not the status.
- **Cause.** Each decision that a channel has enough copies counted members that lack messages, or that would recruit nobody.
- **Invariant.** A member may suppress a copy only if it holds the same messages, or recruits a replica itself.

| Who was counted | Fix |
| --- | --- |
| Any laptop's archive | Archives register a hash and a message count, and a directory counts only equal ones. An archive of another version accepts a request. |
| Any carrier | One that is paused, full or has a `since` recruits a laptop once it has seen an archive. One that has been `behind` without progress for 60 s recruits as if current (no test). |
| A replica that is too idle to recruit | It becomes an archive at the first shortage, so that the directory takes over. |
| A peer with the same `since`, for `UNSAVED` | Only a peer that fetches everything confirms a copy, and it needs as many messages unless retention explains fewer. |
| A peer that never acknowledges, for `retire` | Another is recruited after 15 s without a new message. Only the unit test shows this one: a script with full disks did not fail. |

A shorter archive is a prefix of a longer one or has diverged from it, and a directory cannot tell which. Such an archive recruits until one
laptop has completed a visit to it, and stores that fact. The longest version always needs three laptops.

**Rejected.** Comparing only lengths loses the messages of a diverged, shorter archive. Treating every version as the longest makes one outdated
phone copy the channel to every laptop that it meets. Letting idle replicas recruit carries an abandoned channel for ever.

**Cost.** About 19 bytes for each archive in a registration and in `state`, and one opening of each archive after the upgrade. An archive that no
laptop has visited can cause three replicas for an hour. With only `since` followers as peers, `UNSAVED` is `?`.

**Left open.** An archive without a registered version counts as equal to all: those of earlier releases, those whose registration such a member
forwards, and those beyond 2,048 on one device. Nothing is copied automatically under retention. `retire` relies on none of this.

**Tests.** `CompleteCopyTest`, and the last three of `RetirementTest`.

The open cases are superseded by [what counts as a copy](../../decisions/what-counts-as-a-copy.md).
