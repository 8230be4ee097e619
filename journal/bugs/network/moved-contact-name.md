# A contact that moved with its name stayed isolated

Found by a tester, a model, on c5910364. The contact had no link 90 s after its restart at a new address.

**Cause.** `ContactResolver` repeated a successful lookup only without links. The JVM also cached it for 30 s, and a phone with links would not
have dialed the new address.

**Fix.** Every online node repeats the lookup every 15 s, and [dials a new address](island-with-public-member.md) until it replies. A former
address is removed once it is silent. The launcher limits the JVM's cache to 2 s.

**Cost.** Four lookups a minute for each name. **Limit.** The cache belongs to the JVM, so an application that embeds the library must set the option itself.

**Tests.** `ContactResolverTest`, and `ContactSearchTest.memberWithLinksDialsAnAddressThatOnlyItHasResolved`.
