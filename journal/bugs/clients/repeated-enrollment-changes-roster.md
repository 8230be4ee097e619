# A second approval renames a roster entry

- **Found by:** A tester, a model.
- **How it showed:** `device list` showed a name that the device does not have.
- **Cause:** An approval overwrote the entry of a known key.
- **Fix:** Another class or name is refused, and the error names the recorded ones.
- **Cost:** A mistyped name needs a new enrollment.
- **Test:** `AuthorityDirectoryTest#refusesASecondApprovalWithAnotherName`.
