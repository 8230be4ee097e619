# A post ends the grant delay

The bug is open. The private channels' tester, a model, found it with `access/post_ends_grant_delay`, which is expected to fail. It is what remains of
[`unchecked_addition_grants_follower`](bug-unchecked-addition-grants-follower.md): a device that posts before its addition is undone reads the history.

- **Cause:** a member [ends the delay](bug-post-during-grant-delay.md) before it declares an epoch.
- **Attempt:** without that, its saved post was unreadable for another member, which is worse.
- **Not tried:** keeping the draft until the delay ends. That wait needs a bound against a faulty member's repeated grants, and digests need the same.
