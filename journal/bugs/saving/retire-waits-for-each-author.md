# `retire` took 21 s for each author if a needed member followed with `since`

- **Found by** a model; it was a known issue without a test. `operator/retire_waits_for_each_author` shows it.
- **Cause.** Such a member fetches an author's [hidden history](../../decisions/hidden-history.md) after it has refused acknowledgements for 20 s. `FloorNegotiator` recorded
  a refusal only for a request's first position. A post's request has one author, but a retiring device's has all, so the timeouts ran in sequence.
- **Fix.** It records a refusal for the first position of each author.
- **Cost.** That member fetches the histories concurrently. A request has up to 256 heads, so one timeout remains for each 256 authors.
- **Test.** `RetirementLimitsTest.followerWithSinceFetchesAllAuthorsAfterOneRefusalTimeout`.
