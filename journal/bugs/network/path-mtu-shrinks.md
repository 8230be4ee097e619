# Links carried only heartbeats below the base MTU

Found by a tester, a model, on c5910364. A phone got no post for 70 s after its path MTU had fallen to 1,200.

**Cause.** `MtuDiscovery` never went below 1,200 bytes of payload, and small packets kept the link alive.

**Fix.** After three rounds of losses over 4 s, with no delivery of a packet as large, the connection uses 512 bytes and probes upwards again.
Closing the link was the alternative, but each link would have had to stall in turn.

**Cost.** More packets on such a path. A new connection still needs 1,200 bytes for its HELLO, or TCP. `networkProblems` does not name the MTU.

**Test.** `ConnectionTest.deliversAfterPathMtuFallsBelowBaseSize`.
