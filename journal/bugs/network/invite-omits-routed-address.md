# An invite left out a routed private address

Found by a tester, a model, with `network/invite_omits_routed_address`. Two devices on two subnets of a site without an uplink got 502.

**Cause.** Each still had the external address of its former network, so `PathSelector` took the other's private address for another site's.

**Fix.** An invite races all of the peer's addresses. Clearing the external addresses would not suffice, since a device cannot always tell that it has moved.
A brokered ticket has its broker as a relay, and is unchanged.

**Cost.** A few packets a second to private addresses that may be another site's. **Test.** `InviteOutcomeTest.inviteDialsAPrivateAddressDespiteExternalAddressesOfFormerNetworks`.
