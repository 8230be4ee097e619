# `attachment get` hung on a frozen node

- **Found by** a model that tested [an earlier fix](concurrent-gets-share-temporary-file.md); `clients/frozen_node_hangs_attachment_get` showed it. Release 0.2.0 exits after 31 s.
- **Cause.** That fix removed the command's read timeout, because only the node sees a download's progress. A frozen node never applies its own.
- **Fix.** The transfer runs on another thread, and the command requests the status every 2 s. That request has the usual timeout of 30 s.
- **Elsewhere.** The upload of `attachment put` never had a timeout, and now gets the same check.
- **Test.** `AttachmentGetCommandTest.failsIfTheNodeStopsAnsweringDuringTheDownload`.
