# One address could occupy all handshake slots

Found by a model that read the code. In a test, 256 stalled handshakes a second from one member kept another from a contact for over 30 s.

**Cause.** A full table evicted only a handshake older than 2 s, and whoever dialed most often won the free slot.

**Fix.** In a full table, the host with the most handshakes, if those are over 16, yields its newest to a host with fewer.

**Cost.** Many devices behind one NAT yield first. They share that address's part with a faulty member among them.

**Test.** `DialInterferenceTest.dialSucceedsWhileOneAddressStallsManyHandshakes`.
