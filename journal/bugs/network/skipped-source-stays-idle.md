# A source that was once too slow stayed idle to the end

Found by a model in simulated `scarce-relays`: a phone fetched its last 600 kB at 45 kB/s from one source, for 10 s, beside eight idle ones of the same rate.

**Cause.** A slow source skips each feed that a regular one offers, which removes the offer from its queue until the feed changes. Near the end, half of any equal sources are slow for a moment.
The queues were rebuilt only when no request was open at all.

**Fix.** `FeedTransfer` remembers the sources that it has skipped, and queues the offers again once one of them is no longer slow. An idle source's rate expires after 5 s.

**Cost.** At most one pass over the missing feeds each second, and only in a catch-up with a slow source.

**Test.** `SlowSourceTest`: without the fix, the phone has 8,040 of 10,000 messages.
