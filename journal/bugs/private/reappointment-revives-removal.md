# A reappointment removed a readmitted member (fixed)

- **Found by:** A tester (a model), with `operator/reappointment_removes_member`.
- **Showed as:** `set-administrator` listed the member as kept, and every roster dropped it. Release 0.2.0 kept it.
- **Cause:** A reappointment replaces the administrator's first appointment, so its old removals were raised to the new term, which follows the readmission.
- **Fix:** A removal is raised only to a term that its version exceeds.
- **Test:** `CopiedReadmissionTest`.
