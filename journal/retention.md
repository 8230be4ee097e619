# Retention and floors

## Which time counts

| Option | Outcome |
| --- | --- |
| The author's timestamp | One wrong clock deletes a message everywhere, or keeps it for ever. |
| Uptime only | Safe, but a phone that runs ten minutes an hour keeps six periods. |
| The wall clock, ignoring jumps | A jump cannot be told from a month in a drawer. |
| One holding clock that jumps when neighbors confirm the wall clock | Messages fetched just before the confirmation would age by the whole absence. |
| Two stamps for each log position: uptime, and the first confirmed wall time after it | Chosen. |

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

With that fixed, the figures are those in docs/retention.md. The heap column is noisy, probably because the serial collector leaves dead space as
`int[]` filler. Class histograms without `int[]`, taken from week 32 on, went from 24 to 29 MB and mostly lay between 26 and 28. Open logs went from 35 to
about 60. My guess is that reading the device stream reopens the logs of unfollowed channels and nothing closes them; I have not confirmed it.
