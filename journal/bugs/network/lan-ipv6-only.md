# Announcements from link-local addresses were discarded

Found by a tester, a model, on c5910364. Three phones on an IPv6-only LAN with a prefix had no link after 90 s.

**Cause.** An IPv6 announcement has a link-local source, which counted as on-link only for a device without another address.

**Fix.** An address record within the interface's prefixes replaces that source. Link-local addresses are on-link on every interface that has one, and
`LinkLocalScopes` remembers the interface of each such host.

**Cost.** A table of up to 1,024 hosts.

**Test.** `network/lan_ipv6_only`, in CI.
