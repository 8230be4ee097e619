# `retire` never counted a paused member for a log without messages

- **Found by** the storage tester, a model: `operator/retire_waits_for_paused_member`.
- **Cause.** Without a position to acknowledge, `CopyTracker` read the peer's status, in which a paused member looks like a retiring one.
- **Fix.** It sends a request without positions, which a member that is not retiring acknowledges once it has synced the named statements.
- **Cost.** Earlier releases ignore that request. A log with floors still needs three members that fetch everything.
- **Test.** `PrivatePostTest.pausedPeerAcknowledgesStatementsOfRetiringDeviceUnlessItRetires`.
