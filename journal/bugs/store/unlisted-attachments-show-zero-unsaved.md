# `status` showed 0 unsaved while the attachments could not be listed

- **Found by** a model; `storage/unlisted_attachments_show_zero_unsaved` showed it. An operator may erase a device that shows 0.
- **Cause.** `AttachmentHost.listUnconfirmedChannels` returned an empty set until its service had started.
- **Fix.** It returns every followed or stored channel, so each row shows `?`. A device without channels has no row, so `status` also prints `attachments: ? unsaved`.
- **Rejected.** `uncountedChannels`, which the finder suggested: it would make every sync report that the device is not caught up.
- **Test.** `AttachmentCancellationTest.channelIsUnconfirmedWhileTheAttachmentsCannotBeListed`.
