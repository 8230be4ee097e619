# Saved lengths

## The problem

An author that has lost its store releases the dependencies that it cannot find. If all holders of a saved post were away, it released
that post too, and readers later got it out of order.

## The decision

A header marks each dependency that was unsaved, and only those can be released. The author also publishes, in the naming channel, how
far the named feed is saved, and releases nothing while its own copy is shorter. A loss of the store before that length is published
can still release a saved post. For a busy author the delay is up to 30 s.

## What failed

The first version signed a statement every 5 s, which cost 42 MB in the simulated `field` scenario. Any difference of statements also
made a device with an empty log poll for floors, and the excess time of a first fetch rose from 1.38 to 1.75 s on real processes.

Now the next post carries the length, and a status says whether the channel has a retention policy. Simulated `steady`, 900 devices,
seeds 5 and 6:

| | With saved lengths | Without |
| --- | --- | --- |
| Excess time, median | 1.286, 1.262 s | 1.286, 1.262 s |
| Excess time, 99th percentile | 1.492, 1.378 s | 1.472, 1.359 s |
| Ratio of bytes | 1.234, 1.235 | 1.233 |
