# Two lossy phones made the contacts drop all UDP

Found by a tester, a model, on c5910364. Both contacts reported `udp_throttled` for ten minutes, and a member without TCP had no link.

**Cause.** `UdpMonitor` blamed the own network when the transfers to any two hosts were lossy, and compared them with TCP to a third. The verdict
then filtered every UDP packet, including other members' dials and relayed ones.

**Fix.** A device that has been dialed from beyond its LAN in the last ten minutes needs evidence from the host that it tests over TCP. The verdict is
now a preference of each connection: a peer's dial over UDP is answered, relayed packets pass, and an attempt falls back to UDP after 2.2 s.

**Cost.** A contact on a network that really throttles UDP reaches its verdict only in a transfer with another contact. A link whose TCP path takes over 2.2 s
may start on throttled UDP. A private device that serves two lossy peers can still reach a false verdict, which costs time and isolates nobody.

**Test.** `UdpVerdictTest`.
