# Display names: one file for the device, fetched by id

## The problem

A name was a signed statement in each channel where its device had posted. By reading, each took 430 bytes in `StateMap` and 720 in `StatementSet`.
With 100,000 named authors in four of 500 channels each, a follower ran out of its 512 MiB. The statements also crossed a link once for each channel,
on the live lane, and `caughtUp` waited for them.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Decode statements on demand | About 740 bytes each remain, or 300 MB (calculated). |
| Keep the statement sets, with their bodies on disk | Each channel's signature differs, so the disk and the link still have a name once for each channel. |
| Reconcile a set of named ids for each channel | Without the author's signature for the channel, a faulty member could add every device to every set. |
| Fetch a name when a reader misses it | The first reading of each message would lack it, and replicas would hold none. |
| **Fetch the names of the log's authors, when a peer's hash of them differs** | |

## The decision

- The set is derived from the heads, so nothing is stored for a channel, and retention, forks and damage need no rule. A scan of the heads is paced to about 1% of a core.
- Nobody can prove that a device has no name. The hash makes that unnecessary: peers that lack the same names agree, and ask nothing. A deployment without names sends no byte.
- One fetch runs at a time, because channels share authors.
- Offered heads start the fetch, not appends. Otherwise nearly every message of a first catch-up would be delivered before its name.
- The file is not synced, since peers have the names. Only the migration syncs it, before it deletes the old statements, which happens when a channel is next opened.

## Costs

A member can ask for the name of any id. Before, it had to carry one of the author's channels, which every member can do for an open one.
`caughtUp` no longer implies that the names have arrived. A read-only or full store cannot migrate its names, and shows none until it can.

`joint_join_claims_caught_up` relied on name statements to delay the heads. It now seeds statements of the same size under an unknown kind.

**Tests.** `AuthorNamesTest`; `order/named_authors_exhaust_heap`.
With both nodes on two cores of a busy machine, its follower has all messages and names after 130 s, which include the holder's migration (one run).
