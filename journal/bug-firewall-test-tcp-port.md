# A firewall test needed a TCP port that it had not reserved

**Finder.** The stability fixer, a model, which repeated the tests.

**Symptom.** `FirewallTest.carriesTcpOverTheAccessLinkWhereUdpIsBlocked` timed out in 1 of 291 runs.

**Probable cause.** The contact bound UDP port 0. If another socket has that number for TCP, a transport runs without a TCP listener, by design. The failed
run left no record of its sockets.

**Fix.** `FirewalledEndpoint` selects a port that is free for both protocols, as `SocketTransportTest` does. No assertion has changed.
