# Retention and floors

## Which time counts

| Option | Outcome |
| --- | --- |
| The author's timestamp | One wrong clock deletes a message everywhere, or keeps it for ever. |
| Uptime only | Safe, but a phone that runs ten minutes an hour keeps six periods. |
| The wall clock, ignoring jumps | A jump cannot be told from a month in a drawer. |
| One holding clock that jumps when neighbors confirm the wall clock | Messages fetched just before the confirmation would age by the whole absence. |
| Two stamps for each log position: uptime, and the first confirmed wall time after it | Chosen. [Boot clocks](measured-downtime.md) have since replaced the wall time. |

## Where a new device starts

The obvious reading of "no single peer raises a floor" is to take the lowest floor of all peers. With holding times that never forgets:
a new device copies a message of 29 days, holds it for 30 more, and passes it to the next new device. So the floor is the second
highest, which two peers vouch for. With one peer the floor is provisional, and the next peer is asked for what lies below.

Three cases that a plain "everything up to the floor is known" gets wrong, each with a test in `RetentionTest`:

- An author whose whole feed is pruned loses its disk and starts at 1 again. Its saved messages would be dropped by everyone who has the floor.
  Their clocks tell them from the old ones.
- A message depends on a feed that every peer has pruned, so nobody offers it and the device stream waits for ever. I first proposed that
  readers stop waiting once they are current. That would reorder the first live message of every new author. The reader now asks for the floor.
- The same for a pruned branch of a fork, where the log itself refuses the append.

## The accelerated year

The test on fake stores was flat at once. The first run on real nodes was not: 30, 37 and 55 MB after 4, 8 and 12 weeks. The real
store prunes in the background, and closing an archive right after the call cancelled that every time.

With that fixed, the heap column varied from 24 to 46 MB, and open logs grew from 35 to 60 over weeks 32 to 52.

- **The noise was in the measurement.** With `-XX:MarkSweepDeadRatio=0` and the total of a class histogram, the unfixed code has 17 to 22 MB.
- **Readers did open logs that nothing closed.** To delete a segment of its index, the device stream asks for the floor of every channel
  in it, which opened 11 logs every 11 or 12 weeks. I first blamed dependency lookups, as the fix's commit message still does, but those skip unfollowed
  channels. The pruner now closes every log that the protocol does not use. A limit on such logs would instead reopen them in a loop once a
  reader needs more than the limit; it was not built.

| Two runs side by side, week 52 | Before | After |
| --- | --- | --- |
| Open logs without a session | 39 | 0 |
| Sessions, of which 12 are followed channels | 26 | 16 |
| Live heap | 22.5 MB | 23.3 MB |

The leaked logs were fully pruned and so small: the fix saves no visible heap here. Only the second run loaded the TLS classes, by week 28,
and it has been about 1 MB higher since. The other sessions are probably replicas of abandoned channels, which the quota bounds; I did not confirm that.

The heap is not quite flat. From week 28 to 52 it gained 1.6 MB: 1.0 MB of `long[]`, while cached index pages went from 893 to 1,020, and
0.4 MB of tree entries, back to their count of week 4. The page cache keeps inner pages of deleted runs up to its limit. Channel states (102 to 174) are
never unloaded; a stale reference to an unloaded one could rewrite its file, and I did not take that risk for so few bytes.
