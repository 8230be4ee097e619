# A retiring device counted a neighbor behind a dead link

- **Found by:** The testers of the revocation fixes and of the store's fixes, both models (`operator/retire_trusts_dead_link`).
- **How it showed:** Two devices with the only copies of a revocation were retired just after their link had failed. Both commands exited with 0.
- **Cause:** [Each relied on](retire-together-loses-revocation.md) a `Hello` that preceded both retirements.
- **Fix:** A neighbor answers the first `Hello` of a retirement with its own. Only a `Hello` that arrives after the start of the retirement counts.
- **Cost:** One frame for each link of a retiring device.
- **Test:** `SpreadConfirmationTest.retiringDeviceNeedsAWorkingLink`.
