# A revoked device of 0.1.0 was appointed

Found by the operator tester, a model, on c5910364. `set-administrator --force` exited with 0, and nobody could change the members afterwards.

**Cause.** The check searched `listDevices`, which omits an id that has only a revocation mark.

**Fix.** It asks the roster for the mark, as `add-member --deployment` now does too. **Cost.** None.
**Test.** `AuthorityCommandsIT.refusesToAppointARevokedDeviceThatTheRosterLacks`.

The node also refuses an appointment of a device that it knows to be revoked, which covers the library and the HTTP API
(`RosterChangeTest#appointmentOfARevokedDeviceIsRefused`).
