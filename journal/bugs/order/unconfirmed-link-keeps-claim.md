# A link without any frame kept `caughtUp`

Found by a model, in basic seed 124160 of `RandomFaultRunTest` (simulated), after changes of the request timing had shifted its events.

**Symptom.** `false_caught_up`: a device behind a symmetric NAT stayed caught up for 3.2 s after its last link had closed.

**Cause.** Its end of a new relayed link had come up, and the relay then dropped the device before the peer's end did. The link counted as
responsive until its first heartbeat was overdue, which takes 5 s.

**Fix.** A claim needs a responsive link on which a frame has arrived (`Neighbor.isConfirmed`). The application sees only such links too.

**Test.** `UnconfirmedLinkTest`. The seed passes too, but the fix has shifted its events again.
