# Archives deleted by a policy that their neighbors had replaced

- **Found by** two testers, models: `operator/retention_off_misses_returning_archives` and `operator/archive_policy_deletes_attachment`. Retention was turned off for a channel
  that nobody followed. Its holders returned, linked to members with that policy, and deleted all saved messages and attachments 15 s later.
- **Cause.** Statements travel only between a carrier and its peers, so two archives never compared policies. `LogPruner` took any archive's policy for current after 10 s online.
- **Fix.** `PolicyLookup` now serves logs and attachments. Unless a settled carrier has compared the policy, a due deletion first asks the neighbors and the archives that a directory
  names, and a later policy is stored with the log. A request states the known version, so a member that has just come online answers it too.
- **Cost.** Such a deletion comes 3 to 10 s later. Each costs up to three small frames for each neighbor, seven searches and links to 21 archives; 64 channels share one batch.
  A search registers its origin as a component for 28 s, which delays the recruiting for that archive.
- **Test.** `PolicyLookupTest.archivesKeepDataIfAnotherArchiveHasEndedRetention`.
