# Nobody dialed a contact's address after it had moved to another server

Found by a tester, a model, with `network/replaced_contact_forgets_address` and `network/linked_member_hides_new_contact`. The old server and its neighbors stayed apart from the new one.

**Cause.** The old server had deleted the address when it answered there itself. Its neighbors still took the address for a member to which they were linked.

**Fix.** A member keeps its own configured address and dials it every 10 s. A configured address that a record withdraws, or at which another member answers, counts as never dialed.

**Cost.** One handshake with itself in 10 s, and one dial by each member for a withdrawn address.

**Limit.** If the old server neither has the address configured nor had it in its record, a member that is linked to it elsewhere still skips the address.

**Tests.** `ContactComparisonTest.replacedContactDialsItsFormerAddress` and `neighborsOfAReplacedContactDialTheAddressThatItHasWithdrawn`.
