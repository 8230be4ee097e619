# An added contact is lost with the store

- **Found by:** A tester, a model.
- **How it showed:** A node that had got its contact on its first run stayed isolated after the loss of `store/`.
- **Cause:** `addContact` was never written to `identity/`.
- **Fix:** `identity/added-contacts` has those of the last run that added any, and a run without any uses them.
- **Cost:** One small file. To run without a contact again, delete it.
- **Test:** `ApplicationSettingsTest#anAddedContactSurvivesTheLossOfTheStore`.
- **Rejected:** By reasoning: merging into `identity/contacts` accumulates obsolete addresses, which every later run dials.
