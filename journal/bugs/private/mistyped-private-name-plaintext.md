# A mistyped private name was an open channel

Found by a tester, a model (`access/mistyped_private_name_plaintext`).

**Symptom.** A name in `identity/channels` lacked one digit. Posts to it were saved in plaintext on non-members.

**Cause.** That file accepts every name of release 0.1.0, and a followed name skips the check of the prefix.

**Fix.** An open name that has the prefix `private:`, or the 48 digits and the colon after a mistyped prefix, takes no post and no digest
while its log is empty.

**Cost.** Nobody can start an open channel with such a name. One that has messages continues.

**Test.** `KeyDistributionTest#mistypedNameInTheChannelsFileTakesNoPostAndNoDigest`.
