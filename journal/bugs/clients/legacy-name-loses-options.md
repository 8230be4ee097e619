# A name's leading no-break space moves its options

- **Found by:** The operator tester, a model.
- **How it showed:** After a restart, they applied to the channel without that space.
- **Cause:** The separator of an option line matched any run of horizontal space.
- **Fix:** Only spaces and tabs extend it.
- **Cost:** None.
- **Test:** `ApplicationSettingsTest#anOptionStaysWithANameThatBeginsWithANoBreakSpace`.
- **Rejected:** Splitting only at spaces and tabs refused files with another separator, which `NodeConfigurationTest` covers.
