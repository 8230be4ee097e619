# A site without an uplink confirmed a phone that reached the fleet

- **Found by** a tester, a model: `network/islanded_peer_confirms_return`. Three syncs returned `caughtUp` after 0.1 s with 0 of 20 messages.
- **Cause.** Any current peer was a seed, although it had been current only among the site's devices. The same happened at a site whose only distant link was not yet compared after 12 s.
- **Fix.** A status marks a LAN-only claim. It confirms nobody who may reach the fleet, and a connection beyond the LAN withdraws it. See the [design](../../decisions/lan-only-claims.md).
- **Cost.** A return at a site without an uplink takes 6 s instead of milliseconds.
- **Tests.** `SiteIslandTest`; `SiteReturnTest.isNotCaughtUpBeforeAComparisonThatFollowsTheEntryTimeout`.
