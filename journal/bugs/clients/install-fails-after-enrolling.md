# device install fails after it has enrolled

- **Found by:** The operator tester, a model.
- **How it showed:** With another file in `enrollment/`, it exited with 1, wrote no contact and could not be repeated.
- **Cause:** It deleted that directory, and a repeat needed the pending key.
- **Fix:** Other files stay, and a repeat with the same approval succeeds.
- **Cost:** None.
- **Test:** `AuthorityDirectoryTest#installsAnApprovalTwiceAndBesideOtherFiles`.
