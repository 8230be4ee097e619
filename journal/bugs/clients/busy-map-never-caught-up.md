# A busy map keeps caughtUp false

- **Found by:** A tester, a model.
- **How it showed:** Two values of 50 KB that kept changing held `caughtUp` off for good.
- **Cause:** Every large delta counted as partial, and the barrier had no deadline.
- **Fix:** After 15 s, the barrier no longer waits for a peer whose summary has changed.
- **Cost:** `caughtUp` can precede the rest of a state that both changes and takes longer to fetch. Messages are not affected.
- **Test:** `ApplicationDigestTest#catchesUpWhileLargeValuesKeepChanging`.
