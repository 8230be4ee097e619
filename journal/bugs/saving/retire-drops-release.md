# `retire` and an unfollow dropped a release in an empty log

- **Found by** a tester, a model, by reading. A JUnit test confirmed it; no script shows it.
- **Cause.** Only rosters, keys and policies were required statements. Without the release, readers hold the author's later posts for ever.
- **Fix.** `CopyTracker.isRequiredStatement` includes releases, for the handover and for keeping an empty log as an archive.
- **Cost.** Such a log stays registered as an archive.
- **Test.** `RetainedCopyTest.retiringDeviceCopiesReleaseOfEmptyLog`.

A second lead was as real: `retire` did not wait the 60 s after which a device releases its own lost post, so nobody ever signed that release.
A carried log now stays unconfirmed while such a release is due (`RetirementReleaseTest`). It does not wait while the own feed is incomplete, or for a channel that the device does not carry.
