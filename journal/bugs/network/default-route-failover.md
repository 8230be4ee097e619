# UDP kept the source address of a dead interface

Found by a tester, a model, on c5910364. A laptop had no link 90 s after its default route had moved to cellular.

**Cause.** `SourceAddressRouter` sent from the address at which the peer's last packet had arrived, and no packet could arrive to correct that.

**Fix.** After 3 s without a packet from a peer, each packet also leaves from the address that the kernel selects. The answer selects the source.
The old address is still used, because a dialer's NAT accepts only the address that it has dialed.

**Cost.** A device with several addresses of one family sends each packet for a silent peer twice.

**Test.** `SourceAddressRouterTest`.
