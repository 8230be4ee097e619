# An addition that the appointment lacked ended a removal

- **Found by** two testers, both models. In `access/replaced_administrator_readmits`, a replaced administrator added a member that it
  had removed, which then read the successor's posts. In `access/late_appointment_withholds_key`, an earlier appointment arrived late and
  readmitted its appointee; no new member got the key that excluded it.
- **Cause:** a signer has one statement for each device, so the addition replaced the removal, and the appointment listed the device.
  In the second case the roster ordered two changes by term, and the epoch's scope ordered them by version.
- **Fix:** an appointment carries the version of its copy, and an addition the version at which the device was readmitted. A readmission
  above the copy's version is void. An inherited member is also a former one if an epoch excludes it at a version above its copied
  addition, and some earlier administrator has signed a change of it at or above that version. The second rule covers released builds
  and forged bodies.
- **Rejected:** treating every later addition as a removal, since a repeated `add-member` would remove a member. Letting the successor
  sign inherited removals, since that needs the successor online.
- **Cost:** 8 bytes in an appointment and 9 in a readmission. If the copy lacks both a removal and the readmission, the successor must add
  the member. A modified build with the stolen key can still undo an uncopied removal before any post has rotated the key.
- **Tests:** `RosterChangeTest#replacedAdministratorEndsNoRemovalThatTheCopyLacks`, `#forgedAdditionEndsNoRemovalThatAnEpochHasApplied` and
  `#lateEarlierAppointmentWithholdsNoKeyFromANewMember`.
