# Two sites did not merge over a second LAN

Found by a tester, a model: `network/lan_between_full_sites`. One device of each site joined a common LAN, and the sites were still apart after 70 s.

**Cause.** A member dialed LAN contacts only while a channel had fewer than four LAN links, counted over all its interfaces.

**Fix.** `LanLinks` attributes each link and contact to the local address with the longest common prefix, and for link-local addresses to the interface.
On a LAN without any link, every channel needs one. A member with one address behaves as before.

**Cost.** A LAN with several prefixes counts once for each, so it can get one more link for each.

**Limit.** Two members without a common channel dial each other only until each knows the other's channels. That compared their roots once, until [LAN probes](lan-roots-never-compared.md).

**Test.** `LanLinkTest`. On real processes the script's sites merge in 4 s (one run).
