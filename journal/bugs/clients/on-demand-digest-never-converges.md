# On-demand phones without a direct link never exchanged their digests

- **Found by** a model, as a tester; `clients/on_demand_digest_never_converges` showed it for 12 of 12 pairs after 65 s.
- **Cause.** Members without a digest relay a notice only along the tree, and an on-demand member has no tree edge.
- **Fix.** An on-demand member pushes to one peer that is not on demand. A relay also forwards a notice to each on-demand peer that has shown a digest.
- **Rejected.** Pushing to all peers would flood the tree once for each. Forwarding to every on-demand peer would cost traffic on phones without a digest.
- **Test.** `ApplicationDigestTest.convergesBetweenOnDemandMembersThroughMembersWithoutADigest`.
