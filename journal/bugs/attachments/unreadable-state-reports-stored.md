# A saved attachment was `stored` after a start with an unreadable `state` (fixed)

- **Found by:** A model, in the first recorded load (seed 7201) after it had removed the checker's excuse for disk errors.
- **Showed as:** The author reported `stored` 25 s after `saved`, and `saved` again after its next restart.
- **Cause:** The store had opened read-only without its records, and an own attachment without a record counts as unsaved.
- **Fix:** In such a process, `getStatus` and `awaitSaved` of an own attachment without a record fail with the store's reason.
- **Cost:** They also fail for one that is really unsaved. The summary still counts both kinds as unsaved.
- **Test:** `AttachmentReturnTest#authorWithAnUnreadableStateDoesNotReportASavedAttachmentAsStored`.
