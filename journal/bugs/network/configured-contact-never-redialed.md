# A contact that had replied was not dialed after an outage

Found by a tester, a model, with `network/configured_contact_never_redialed` and `network/reply_backoff_outlasts_outage`. A site stayed an island after the cellular link of its only routed phone had returned.

**Cause.** Only a failed dial made a contact silent, and the phone had made none. Either no root reported the contact, or the replies had raised the backoff to minutes.

**Fix.** `ContactSearch.detectPartition` makes the configured contacts due and ends all backoffs. [The design](../../decisions/contact-comparisons.md) has the costs and limits.

**Tests.** `ContactComparisonTest.phoneRedialsAContactThatTheRootsOfItsSiteDoNotKnow` and `outageEndsTheBackoffOfAContactThatARootReports`.
