# An addition that was undone or void still granted the keys

- **Found by** testers, both models, in single runs. `access/undone_readmission_grants_key` and `access/replaced_administrator_grants_key`
  now show it: an offline administrator added a former member, and removed it again or had been replaced. The device read a post from
  after its removal.
- **Cause:** `add-member` signed the grant at once, since a former member's public key is known. The grant spread at the next
  connection, whatever the roster said by then.
- **Fix:** the administrator stores a marker before each addition, and grants nothing to that device until a roster check that began
  later is complete (`UncheckedAdditions`). By then it has the appointment, and an undone addition needs no grant. Meanwhile the device
  is no key recipient for `saved`. An archive checks without the 8 s, since its visitors leave sooner.
- **Rejected, by reasoning:** withdrawing the grant, as for credentials. The comparison that brings the appointment also sends the grant.
  Deferring the addition itself, since a stored addition in a backup would readmit a device that was removed later.
- **Cost:** a round trip before the first grant, and 8 s after connecting. Other members grant as before. A sole member's
  grant to a credential [does not wait](addition-spreads-without-key.md).
- **Limit:** among devices that have all missed the appointment, the replaced administrator is the administrator. No rule can tell that
  from a partition without an appointment, in which K4 and K5 require the grant.
- **Tests:** `PrivateKeyDurabilityTest#additionThatIsUndoneOfflineGrantsNoKey` and `#replacedAdministratorGrantsNoKeyToTheDeviceThatItAdds`.
  `#offlineAdditionIsGrantedAfterARestart` passes without the fix too; it shows that the wait ends.
