# Members with and without IPv4 used different mDNS groups

Found by a tester, a model, on c5910364. A phone without an IPv4 address had no link on a LAN after 90 s.

**Cause.** An interface with IPv4 joined only the IPv4 group, and [rejected link-local sources](lan-ipv6-only.md).

**Fix.** It announces and listens in both groups. Both announcements have one address record, so that a member takes one entry of the LAN table.

**Cost.** One more socket and thread for each interface, and twice the announcements.

**Test.** `network/lan_mixed_families`, in CI.
