# An outsider's statement made a stale roster count as recent

Found by a model, by reading.

**Symptom.** A removed device that has been added again must wait for a private dependency until its roster is as recent as the
author's. After any device had signed a member statement with a high version, its device stream passed the dependency instead.

**Cause and fix.** `ChannelRoster.getHighestSignedVersion` counted every signer. It now counts only present and earlier administrators.

**Test.** `KeyDistributionTest#outsidersStatementMakesNoStaleRosterCountAsRecent`.
