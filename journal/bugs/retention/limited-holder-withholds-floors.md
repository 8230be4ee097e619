# A limited device gave no floor, so nobody could fetch from it

- **Found by** a tester, a model: `retention/limited_author_never_saves`, `limited_holder_withholds_from_since_follower` and `limited_holder_withholds_retained_messages`.
  A follower got nothing from the only online holder, and recruits never saved the post of an `on-demand` author.
- **Cause.** `FloorServer` withheld every floor of a limited log, although only a cache's floors can be evictions.
- **Fix.** Only a cache withholds a floor, and only one whose message it lacks. It does report the expired floor of its own feed, which the recruits of its next post need.
- **Cost.** None was measured.
- **Tests.** `RetainedCopyTest.onDemandHolderSupplies*` and `recruitsSavePostOfLimitedAuthorWhoseEarlierPostsHaveExpired`.
