# Tickets dropped self-assigned IPv4 addresses

Found by a tester, a model, on c5910364. An invite between two laptops in 169.254.0.0/16 failed with `unreachable`.

**Cause.** `PathSelector.isDialable` accepted an on-link link-local address only in IPv6.

**Fix.** It accepts both families. `NatDiscovery` takes no link-local address for a mapped one.

**Cost.** None known.

**Test.** `network/invite_link_local_lan`, in CI.
