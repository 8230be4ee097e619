# A stored post is reported as refused

- **Found by:** A tester, a model.
- **How it showed:** After a timeout and an unfollow, the text returned to the input, and posting it again made a duplicate.
- **Cause:** A refusal of the retry was taken to cover the first attempt too.
- **Fix:** A post that an attempt may have stored keeps its key, and is retried until the node confirms it.
- **Cost:** It stays listed as unconfirmed while the device cannot post to the channel.
- **Test:** `DashboardPostingIT#keepsTheKeyOfAPostThatMayBeStored`.
