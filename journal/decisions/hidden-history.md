# History that is held for peers only

A holder must have an author's whole feed, and a reader with `since` must not get its old part after the new one.
`since_follower_blocks_saving` and `since_replica_order` each showed one side of that.

| Option | Result |
| --- | --- |
| Acknowledge without the history | A false `saved`: nobody could attach the message. |
| Fetch it into the stream | The earlier state for replicas: wrong order. |
| A second log or a side file | Not built. Serving, archives, pruning and repair would each need a second path. |
| Give offsets to existing records later | Not built. Pruning deletes by position, and so would delete later offsets before earlier ones. |
| A hidden branch, and a copy for readers | Chosen. |

A *hidden* branch is an ordinary one without offsets or page rows. A *copy* branch has offsets, and is in no vector and no chain.
Each message's placement has the kind, so a rebuild needs no state. The copy's end is the durable progress, and a damaged copy is
repaired from its source. The channel is `behind` until the copy is synced.

Only repeated requests for one post start the fetch. The earlier rule for replicas counted any series of refusals, by which every
follower of a busy author would have fetched its history (`FloorReasonTest#fetchesNoExcludedHistoryWhileOtherHoldersSaveEachPost`).

## Costs

- A post that stays unsaved for 20 s, for any reason, makes the asked followers download that author's excluded history.
- After a lowered `since` those messages are on the disk twice, and the whole branch is delivered, also its older part.
- `since` adds 64 floors to a feed in place of 128, since each may need two more branches.
- Earlier builds of store format 4 cannot read a log with a hidden branch. No release wrote that format.
