# `forget-backlog` also covered later posts and later damage

- **Found by** a tester, a model: `operator/forgotten_sequence_hides_new_posts` and `operator/forgotten_damage_outlasts_repair`.
- **Cause.** Both records named only sequence numbers. An author that has lost its feed uses those again, and a repaired message can be damaged again.
- **Fix.** A forgotten dependency covers none with a later timestamp. A repair removes its messages from the forgotten damage.
- **Left open.** A saved length and a dependency on a private post have no timestamp, so they are still covered by their sequence number.
- **Tests.** `DependencyEvidenceTest.forgottenDependencyHidesNoLaterPostWithItsSequenceNumber`, `DamageEvidenceTest.forgettingCoversNoDamageAfterARepair`.
