# A failed enrollment adds a device to the roster

- **Found by:** A tester, a model.
- **How it showed:** After a refused `device enroll`, `device list` had two active devices with one name.
- **Cause:** The roster was written before the data directory was checked.
- **Fix:** The directory is checked first, and a failed save removes the entry.
- **Cost:** None. A kill between the two writes can still leave an entry without a device; the other order could leave a device
  that the roster lacks.
- **Test:** `CommandOutcomeIT#aFailedEnrollmentAddsNoDevice`.
