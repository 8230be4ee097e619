# Open invites made a contact refuse every link

Found by a tester, a model, with `network/open_invites_refuse_links`.

**Cause.** `TicketExchange.checkOffer` counted invites against its limit of 64 pending handshakes. Accepted invites also reserved slots of the active view for ten minutes.

**Fix.** Both count only brokered handshakes.

**Cost.** A full view evicts a link when an invite completes. **Test.** `InviteOutcomeTest.contactWithAllInvitesOpenAcceptsALink`.
