# Nobody dialed a new contact at a revoked one's address

Found by a tester, a model, on c5910364. Restarted phones had no link after 90 s, with the address in `--contact`.

**Cause.** `ContactClient.selectDialable` skipped each entry whose last known member was blocked, so nobody learned who had the address now.

**Fix.** Every address stays dialable, and a blocked member is refused after the handshake, as it already was. Deleting the revoked member's entry,
as the finder proposed, would lose the address on devices that had only learned it.

**Cost.** A revoked contact that keeps running gets handshakes at the rate of a dead one's dials, and no data.
**Test.** `RevocationTest.joinsThroughANewContactAtTheAddressOfARevokedOne`.
