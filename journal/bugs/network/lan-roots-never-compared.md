# Two components on one LAN never compared their roots

Found by a tester, a model: `network/lan_segments_rejoin` and `network/lan_without_common_channel`. Two sites were apart 70 s after a LAN had joined them.

**Cause.** A member dialed a LAN contact only to get a link in a common channel with fewer than four. Otherwise only roots and their backups
probed, and they need not be on that LAN.

**Fix.** On each LAN, a member without a neighbor of a lower id there probes the least recently dialed contact every 2 s, each at most every 20 s.
Every component on a LAN has such a member. Different roots then lead to a link, as after any probe.

**Cost.** Up to one LAN handshake in 2 s for each prober.

**Limit.** Beyond ten unlinked contacts a round takes more than 20 s. A faulty member with the lowest id can suppress its neighbors' probes.

**Test.** Two cases in `LanLinkTest`, each with two outages.
