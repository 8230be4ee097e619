# Stalls used up the wait for further links

Found by a tester, a model, with `access/stalls_consume_roster_delay`. An author stalled three times after its first LAN link, and encrypted its post for a removed member.

**Cause.** Since 5baa0771, a pause below 5 s in a CPU-limited process is no resumption, but `OnlinePeriod` still used the monotonic clock.
`CredentialGrantDelay` had the same mistake for any pause: the recipient decrypted a grant before it could read the withdrawal.

**Fix.** `OnlinePeriod`, and with it `PolicyLookup`, uses the running time. `CredentialGrantDelay` stands still while its sample is overdue. `ForkGuard` already used the running time.

**Cost.** Both waits grow by the stalls.

**Limit.** A stall is visible only once a tick is overdue, so each can still use up to 1 s of the 8 s, or 250 ms of a grant's delay.
`Channel.getRosterWaitMillis`, which bounds the search for carriers after the roster check, remains on the monotonic clock.

**Tests.** `RosterCheckTest.stallsDoNotShortenTheWaitForALaterLink` and `PrivateKeyDurabilityTest.pauseDoesNotShortenTheGrantDelay`.
