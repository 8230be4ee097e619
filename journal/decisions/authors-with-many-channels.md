# An author with many channels

The design requires that the cost of a message does not grow with its author's channels. This is not met.

## Header bytes

A post names each channel that has advanced since the previous post in its own channel. A reader may follow any two of N channels, and
must learn from those two alone whether the other has advanced. By that argument a header needs on the order of N bits when posts go
to random channels. Naming only the previous post is constant, but a reader that does not follow that channel loses the chain.
So the header is unchanged, at about 7 bytes for each channel.

## The device stream

The merger checked all held runs of an author for each message. It now takes the oldest from a heap while that one is deliverable.

One real node and store, 20,000 posts of 100 bytes in random channels, two runs each on a shared, loaded machine:

| Channels | Header bytes | Messages a second, before | After |
| --- | --- | --- | --- |
| 5 | 33 | 22,700 to 38,500 | 12,500 to 49,300 |
| 50 | 368 | 20,500 to 24,800 | 24,200 to 37,000 |
| 500 | 3,594 | 1,300 | 7,300 to 7,600 |

Only the last row differs by more than the noise. The remaining cost is the decoding of headers. The benchmark is not in the repository.
