# A limited device gave no floor, so nobody could fetch from it

- **Found by** a tester, a model: `retention/limited_author_never_saves`, `limited_holder_withholds_from_since_follower` and `limited_holder_withholds_retained_messages`.
  A follower got nothing from the only online holder, and recruits never saved the post of an `on-demand` author.
- **Cause.** `FloorServer` withheld every floor of a limited log, although only a cache's floors can be evictions.
- **Fix.** Only a cache withholds a floor, and only one whose message it lacks. It does report a floor that has expired by its clock if its holding times show an expiry too, as the recruits of its next post need.
- **Wrong first fix.** A cache reported its own feed's floor if that had expired by its clock. In history 5000000000043 all clocks were 400 days ahead, and a follower skipped saved posts.
- **Still open.** A cache that has evicted an unexpired message supplies no floor. Its next post then needs one member that holds the channel, also if its earlier posts have expired.
- **Tests.** `RetainedCopyTest.onDemandHolderSupplies*` and `recruitsSavePostOfLimitedAuthorWhoseEarlierPostsHaveExpired`.
