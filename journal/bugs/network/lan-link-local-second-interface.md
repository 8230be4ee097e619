# A device with a second interface did not join a LAN without DHCP

Found by a tester, a model: `network/lan_link_local_second_interface`.

**Cause.** `LocalAddresses` listed a link-local IPv6 address only if the device had no other address, so mDNS did not use that interface.

**Fix.** It lists the link-local address of each multicast interface that has no other one, after the routable addresses. Such an address does not
count as IPv6 connectivity.

**Cost.** One more address in tickets, and mDNS, for each such interface.

**Test.** The script, since the case needs real interfaces.
