# A firewall test needed a TCP port that it had not reserved

**Finder.** A model, which repeated the tests.

**Symptom.** `FirewallTest.carriesTcpOverTheAccessLinkWhereUdpIsBlocked` timed out in 1 of 291 runs.

**One cause.** The contact bound UDP port 0. If another socket has that number for TCP, a transport runs without a TCP listener, by design. With most TCP
ports occupied, the test timed out in the same way; with the fix it passed 10 of 10 runs.

**Fix.** `FirewalledEndpoint` selects a port that is free for both protocols, as `SocketTransportTest` does. No assertion has changed.

**Open.** With random delays of up to 40 ms after thread wake-ups, the test failed in 1 of 1,040 runs before the fix, and in 1 of 1,040 after it. So a
second cause exists, and it is not known.
