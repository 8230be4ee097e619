# Crossed invites reported success without a link

Found by a tester, a model, with `network/crossed_invites_cancel_each_other`. Both completions returned 200, and neither phone had a link.

**Cause.** A dialer is established before its acceptor. Each end then reported success and ended its other invite, which was the link that the peer had just opened.

**Fix.** An invite's handshake lasts until the peer's first frame. The end with the higher id keeps its accepted invite until then, so the lower id's link wins.
An invite that another link to the same peer has displaced takes that link's result, within its own 12 s.

**Cost.** A completion returns one round trip later. With 0.2.0 at the higher id, crossed invites still cancel each other, and only this end reports it.

**Tests.** `InviteOutcomeTest.crossedInvitesGiveOneLink` and `inviteFailsUnlessThePeerConfirmsTheLink`.
