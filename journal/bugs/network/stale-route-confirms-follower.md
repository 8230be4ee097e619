# Two failed dials of a holder counted as an empty search

- **Found by** a tester, a model: `network/stale_route_confirms_follower`. A sync returned `caughtUp` after 5 s without a post whose holder was online.
- **Cause.** Both attempts used the directory's stale route, or never started because the dialer avoided the member.
- **Fix.** An entry stays pending until it is linked, expires, or the discovery has lasted 20 s. Failures count only for a carrier, and only after the follower has lost its last link in the channel.
- **Cost.** A sole follower waits up to 20 s for a holder that left in the last 28 s. A sole carrier therefore withdraws its registration when it disconnects.
- **Left.** A follower that has just lost its last peer, and whose directories both have a stale route to another carrier, can still claim early.
- **Test.** `StaleRouteTest`.
