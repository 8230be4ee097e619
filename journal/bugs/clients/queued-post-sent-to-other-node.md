# A queued post goes to another node

- **Found by:** A tester, a model.
- **How it showed:** A post for one deployment was published in another, whose node took over the address.
- **Cause:** The queue and the drafts were keyed by channel only.
- **Fix:** Queue, drafts and selection belong to a member id, and a post is sent only with the token under which that member's
  status was read.
- **Cost:** None.
- **Test:** `DashboardPostingIT#sendsAQueuedPostOnlyToItsOwnMember`.
