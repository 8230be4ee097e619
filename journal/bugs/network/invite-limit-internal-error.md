# The limit of invites gives an internal error

- **Found by:** The clients tester, a model (`network/invite_limit_internal_error`).
- **How it showed:** The 65th open invite got 500 `internal_error` in place of the documented 429 `overloaded`.
- **Cause:** The library passed on the protocol's `TooManyInvitesException`. The limit had a test only in the protocol module.
- **Fix:** `BalticNode.callIfOnline`, which all three invite calls share, converts it to `Reason.OVERLOADED`.
- **Cost:** None.
- **Test:** `InviteOverloadTest`.
