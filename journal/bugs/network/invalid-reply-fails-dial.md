# One wrong host failed a dial on all its candidates

Found by a model that read the code. A node of another deployment at a contact's stale LAN address kept a member from that contact.

The cause, the fix, its cost and the tests are those of [the invite that was accepted twice](invite-accepted-twice.md).
