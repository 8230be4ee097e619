# An appointment removed a member that it listed

- **Found by** a tester, a model, with `access/appointment_removes_readmitted_member`, as a regression of
  [the fix for a replaced administrator's readmission](replaced-administrator-readmits.md).
- **Cause:** every readmission above the copy's version was void, even one from before the appointment.
- **Fix:** such a readmission is void only if an epoch of a later term excludes the device. That epoch's creator had the removal and the
  appointment, but not the readmission. The successor declares one as soon as it has a removal that its copy lacks, and any other member after
  its grant delay of up to 2.5 s, so this needs neither a post nor the successor.
- **Cost:** one rotation. A replaced administrator's readmission counts if no member has had both the removal and the appointment; the
  appointment lists that device, and the statements equal those of a readmission in time. A member that gets the removal from a stale carrier,
  after the appointment and well before a genuine readmission, still makes the removal final, and the successor must add the device.
- **Tests:** `RosterChangeTest#appointmentKeepsAListedMemberWhoseRemovalAndReadmissionTheCopyLacks`.
  `#anyMemberKeepsAnUncopiedRemovalInForceWhileTheSuccessorIsAbsent` guards the earlier fix.
