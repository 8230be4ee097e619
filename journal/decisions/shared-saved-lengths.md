# One statement of saved lengths for all naming channels

## The problem

The [backoff](saved-length-backoff.md) published a saved length promptly in one naming channel only. An author that lost its store, and recovered
another naming channel but not the saved post, released that post. `DraftFrontierTest#neverReleasesSavedPostThatAnOlderNamingChannelRecovers` failed
in all three of its cases. A first version of that test passed, because its channel awaited one length and so waited only 1 s.

## The decision

The cost of 4dfb187f was not the number of channels, but signing, sending, verifying and writing the same table for each of them.

- The author signs one statement a second at most. It has all lengths, and a 32-bit tag for each naming channel that lacks one.
- It is an ordinary member of each tagged channel's statement set, so comparisons pass it to later peers without new code.
- For more than four channels `SharedStatements` floods it once on each link, verifies it once, and writes it once to the device's state. Each channel's
  own copy is written within a minute, at a close, at the next start, or when the signer's next statement omits that channel.
- The author's memory is linear too. A post names every other channel, so two post indexes tell whether a channel awaits a feed.
- The statement's key is random for each store. Otherwise a restored author's version 10 could replace version 9 of its lost store, which has other lengths.

| Real processes, shared machine, one run each | Backoff | Shared statement |
| --- | --- | --- |
| A post in each of 100 private channels (limit 20 KB; 4dfb187f: 31.1, 36.3) | 35.7, 44.5 KB | 15.4 KB |
| 8,000 posts in 20 s over 500 channels, delivered after | 24 s | 28 s, at a load average of 27 |
| Two offline posts in each of 500 channels | Starts | Starts |

## Rejected, by reasoning

- A prompt statement in as many channels as cover the author's neighbors: a carrier two hops away, in another channel, would not get it.
- A first statement that forbids releases in a channel that backs off: safe, but a post that is really lost then holds readers for ever.
- A record that only the author's neighbors keep: they are the holders of the saved post, and so the members that may be away.

## Costs

- The protocol module has about 190 more lines and one more frame type.
- A carrier that loses its `state` within a minute of the statement lacks that length, until a peer supplies it.
- A statement has the lengths of all feeds that any open channel has named, not only this channel's. The next header would show them too.
- Each channel's stored copy still lists all lengths, as one post's header does.
