# A starved dialer reported a link that its peer had never opened

Found by a model in `partial_core.py` with four returns on a third of a core: one `half_done` of 30.6 s.

**Cause.** The dialer finishes TLS before the acceptor, and reported the link then. The acceptor's ticket expired before the last flight arrived, and without keys it could send no close.
The dialer's lease excludes its stalls, so only the 20 s timeout of the comparison of revocations ended the link.

**Fix.** The application learns of a link, and of the state `CONNECTED`, with the peer's first frame, its HELLO. On a promoted signaling connection, that is the first frame which only links carry.
An unconfirmed link ends one ticket timeout after it opened, in real time: the peer's timeout began earlier, so it can no longer accept. The first tick that was *due* after that deadline
closes it, because the packets that arrived before have been read by then. This replaces the separate deadline for promoted connections. 0.2.0 sends the same frames.

A first version took any frame as the confirmation. `SiteReturnTest` drops frames above the transport, and so showed a link that had no HELLO, was useless, and lasted for 20 s.

**Cost.** The events come up to one round trip later. The protocol itself uses the link at once, as before.

**Test.** `StarvedProcessTest.linkWithoutAFrameFromItsPeerIsNotReportedAndEndsWithItsTicket`.
