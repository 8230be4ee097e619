# An appointee could read no saved post

- **Found by** testers, models (`access/appointee_without_credential_loses_history`, `operator/retire_sole_grant_without_log`).
  The only device with the key appointed an offline successor and was lost.
- **Cause:** an appointment published no credential, so no grant existed for a device that only it listed.
- **Fix:** the appointment's text carries the authority's credentials of the devices that have not followed, and the node publishes them first.
  It refuses an appointment without the appointee's. Authors and the administrator look up those that an earlier release has omitted.
- **Cost:** a node of 0.2.0 refuses a text with credentials as malformed. A lookup that finds nothing queries all devices in reach, at most every ten minutes.
- **Remains:** a member that 0.2.0 added, and whose credential no device in reach has, still gets no grant.
- **Tests:** `AppointeeCredentialTest`, `ReadablePostTest#appointmentFailsWithoutTheAppointeesCredential` and `#authorLooksUpTheCredentialOfAMemberThatAnEarlierReleaseHasAdded`.
